"""While the marker kept failing and objects could be read, every publish failed and `store status` showed no problem.

In the control, the objects fail too.
"""

import pytest

from regressions.support.bucket import DeployedBucketCluster, S3Server
from regressions.support.case import IS_CONTROL
from regressions.support.waiting import wait_until


@pytest.mark.bug("B914")
def test_status_reports_a_failing_marker():
    with S3Server() as server, DeployedBucketCluster(server, 1) as cluster:
        cluster.proxy.faults["*" if IS_CONTROL else "MARKER"] = "forbid"
        assert wait_until(lambda: "site-" in (cluster.get_store_report().get("error") or ""), 40, 0.3)
        cluster.proxy.faults.clear()
        assert wait_until(lambda: cluster.get_store_report().get("error", "") is None, 30, 0.3)
