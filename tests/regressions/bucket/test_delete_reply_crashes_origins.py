"""SEC-10, BKT-3: a per-key error of DeleteObjects without its key crashes each leader in turn, and stops the site.

The bucket answers a deletion with status 200 and an `Error` element whose `Key` is empty. The client library panics, which
ends the origin. The next leader repeats the deletion and ends too, so even cached files get 503. In the control, the
error names the key that was sent.
"""

import re

import pytest

from regressions.support.bucket import BucketCluster, FaultyRequestHandler, S3Server
from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, create_content
from regressions.support.commands import run_checked
from regressions.support.waiting import wait_until


class DeleteErrorHandler(FaultyRequestHandler):
    def do_POST(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        key = re.search(rb"<Key>(.*?)</Key>", body)[1] if IS_CONTROL else b""
        error = b"<Error><Key>%s</Key><Code>SlowDown</Code><Message>throttled</Message></Error>" % key
        self.send_reply(200, [], b"<DeleteResult>%s</DeleteResult>" % error)
        self.server.request_counts["DELETE"] += 1


@pytest.mark.bug("X600", xfail=True)
def test_delete_reply_crashes_origins():
    with S3Server() as server, BucketCluster(server) as cluster:
        cluster.proxy.RequestHandlerClass = DeleteErrorHandler
        cluster.restart_origins()
        cluster.publish_files({"secret": create_content("secret", MIB)})
        require_condition(cluster.fetch_until_answered("/hello.txt", 30)[0] == 200, "the site does not serve")
        run_checked(cluster, "takedown", "/secret")
        require_condition(wait_until(lambda: cluster.proxy.request_counts["DELETE"], 30), "no DELETE has arrived")

        def count_running_origins():
            return sum(bool(cluster.list_pids(origin)) for origin in cluster.origins)

        wait_until(lambda: count_running_origins() < 2, 8)
        assert (count_running_origins(), cluster.fetch_until_answered("/hello.txt", 3)[0]) == (3, 200)
