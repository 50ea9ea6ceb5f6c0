"""BKT-5: one request that the bucket never answers stops all deletions, also of takedowns, for 30 minutes.

The bucket reads one DELETE and sends no reply; it answers every other request. The collector waits for that reply with a
timeout of 30 minutes, and `store status` shows no problem. In the control, that connection is closed instead.
"""

import pytest

from regressions.support.bucket import BucketCluster, S3Server
from regressions.support.bucket_faults import enable_request_dropping
from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, create_content
from regressions.support.commands import run_checked
from regressions.support.waiting import wait_until


@pytest.mark.bug("X603")
def test_unanswered_request_stops_takedowns():
    secret = create_content("secret", MIB)
    with S3Server() as server, BucketCluster(server) as cluster:
        proxy = cluster.proxy
        enable_request_dropping(proxy)
        cluster.publish_files({"secret": secret})
        cluster.restart_origins()
        if IS_CONTROL:
            proxy.faults["DELETE"] = "reset"
        else:
            proxy.dropped_methods = {"POST"}
        run_checked(cluster, "takedown", "/secret")
        require_condition(
            wait_until(lambda: proxy.dropped_count or proxy.request_counts["DELETE"], 30), "no DELETE has arrived"
        )
        proxy.dropped_methods = set()
        proxy.faults.clear()
        assert wait_until(lambda: not server.find_keys(secret), 65, 0.5), cluster.run_command("store status").output
