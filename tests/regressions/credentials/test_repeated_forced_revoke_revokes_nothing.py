"""CRED-2: `revoke NAME --force`, repeated after a failure, prints "Revoked NAME." and leaves the publisher valid.

Trigger: a publisher's files are outside the site's directory, so `revoke` needs --force. The first attempt fails because
a region of origins is down. The operator repeats it once the region is back.
Expected: after exit 0, the name is revoked "in every role".
Got: the first attempt stores only `origin/NAME`. The second takes the name for a known origin, ignores --force and exits 0.
The publisher then replaces a file.
--control keeps the region running.
"""

import collections
import time

import pytest

from regressions.support.case import IS_CONTROL, log_line
from regressions.support.cluster import Cluster, write_files
from regressions.support.commands import run_checked
from regressions.support.http_client import fetch_when_available


@pytest.mark.bug("X1")
def test_repeated_forced_revoke_revokes_nothing():
    with Cluster(origin_count=5, dev_arguments=("--origin-regions", "2")) as cluster:
        job_directory = cluster.directory / "job"
        run_checked(cluster, "enroll", "leaked", "--role", "publisher", "--prefix", "/", "--output", job_directory)
        time.sleep(5)
        smallest_region = collections.Counter(origin["region"] for origin in cluster.origins).most_common()[-1][0]
        stopped_origins = (
            [] if IS_CONTROL else [origin for origin in cluster.origins if origin["region"] == smallest_region]
        )
        for origin in stopped_origins:
            cluster.kill_node(origin)
        first = cluster.run_command("revoke", "leaked", "--force")
        log_line("first attempt:", first.returncode, first.output[:250])
        for origin in stopped_origins:
            cluster.start_node(origin)
        for origin in stopped_origins:
            cluster.wait_until_ready(origin)
        last = cluster.run_command("revoke", "leaked", "--force") if first.returncode else first
        log_line("last attempt:", last.returncode, last.output[:250])
        write_files(cluster.directory / "tree", {"hello.txt": b"replaced"})
        publication = cluster.run_command(
            "publish", cluster.directory / "tree", "--timeout", "5s", config=job_directory / "admin.toml"
        )
        body = fetch_when_available(cluster, "/hello.txt")[2]
    assert last.returncode != 0 or body == b"hello\n", (
        f"`revoke` exited with {last.returncode}, a later publish by that name with {publication.returncode}; clients get {body}"
    )
