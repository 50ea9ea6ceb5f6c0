"""BKT-6: an outage of the bucket during a takedown costs the earlier catalog-only backups the pack's other files.

The outage begins with the overwrite of the pack. The leader took it for a store that refuses such a request, and
deleted the pack as soon as the bucket was back. --control has no outage.
With --puts only PUTs fail. The leader deleted the pack at its next turn, 10 s after they worked again, with no new attempt.
With --long they fail until the content has left the bucket.
"""

import threading

import pytest

from regressions.support.bucket import BucketCluster, FaultyRequestHandler, S3Server
from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import KIB, create_content
from regressions.support.commands import restore_site, run_checked
from regressions.support.waiting import wait_until

OUTAGE_SECONDS = 30


@pytest.mark.bug("L757")
@pytest.mark.bug("L921", "--puts")
@pytest.mark.bug("L922", "--puts", "--long", xfail=True)
def test_outage_during_takedown_loses_pack(tmp_path):
    files, secret = {"package": create_content("package", KIB)}, create_content("secret", KIB)
    has_started = threading.Event()
    faults = {"PUT": "throttle"} if "--puts" in ARGUMENTS else {"*": "reset"}

    class OutageHandler(FaultyRequestHandler):
        def do_PUT(self):
            if "If-Match" in self.headers and not has_started.is_set():
                has_started.set()
                self.server.faults = {} if IS_CONTROL else faults
                if "--long" not in ARGUMENTS:
                    threading.Timer(OUTAGE_SECONDS, self.server.faults.clear).start()
            self.forward_request()

    with S3Server() as server, BucketCluster(server, 1) as cluster:
        cluster.publish_files(files | {"secret": secret})
        run_checked(cluster, "backup", "--catalog-only", tmp_path / "backup")
        cluster.proxy.RequestHandlerClass = OutageHandler
        # Open connections keep their handler.
        cluster.erase_caches()
        run_checked(cluster, "takedown", "/secret")
        is_purged = wait_until(lambda: not server.find_keys(secret), 120, 0.5)
        require_condition(is_purged and has_started.is_set(), "the content stays, or the pack was not overwritten")
        faults.clear()
        restore_site(cluster, tmp_path / "backup", "--takedown", "/secret")
        assert cluster.fetch_until_answered("/package", 20)[:2] == (200, files["package"])
