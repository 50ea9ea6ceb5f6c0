"""BKT-5: a listing that fails inside status 200 counts as empty, so a failed upload's objects stay for good.

For a few rounds of collection the bucket answers ListObjectsV2 with status 200 and an `Error` document. The collector marks
those epochs as swept and never lists them again. In the control, the same document has status 500.
"""

import pytest

from regressions.support.bucket import BucketCluster, FaultyRequestHandler, S3Server
from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, create_content
from regressions.support.waiting import wait_until


class ListErrorHandler(FaultyRequestHandler):
    def do_GET(self):
        if "list-type" in self.path and self.server.fails_listings:
            error = b"<Error><Code>InternalError</Code><Message>failed</Message></Error>"
            self.send_reply(500 if IS_CONTROL else 200, [], error)
        else:
            self.forward_request()


@pytest.mark.bug("B602", xfail=True)
def test_listing_error_leaves_orphans():
    content = create_content("package", MIB)
    settings = ["publishing.audit_interval=200ms"]
    with S3Server() as server, BucketCluster(server, 1, origin_settings=settings) as cluster:
        proxy = cluster.proxy
        cluster.publish_files({"index": b"index"})
        proxy.RequestHandlerClass, proxy.fails_listings, proxy.faults["PUT"] = ListErrorHandler, True, "lose-reply"
        cluster.restart_origins()
        exit_code = cluster.start_publish({"package": content}, "--timeout", "100ms").wait()
        require_condition(exit_code != 0 and server.find_keys(content), "no failed upload has left an object")
        proxy.faults.clear()
        cluster.wait_for_rounds(5)
        proxy.fails_listings = False
        assert wait_until(lambda: not server.find_keys(content), 15, 0.5), cluster.run_command("store status").output
