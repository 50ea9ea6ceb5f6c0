"""A date is withheld only once it is an hour ahead of the clock (docs/publishing.md).

Trigger: quick publishes have put a listing's date a few seconds ahead. Of three origins, one then dies, and another's
clock is two hours behind. Another publish follows.
Bug: the date counts as over an hour ahead, so the listing has no `Last-Modified` for up to 2 s.
--control leaves all clocks right. Needs cc.
"""

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.clocks import AdjustableClock
from regressions.support.consensus import ConsensusCluster

# The credentials are only seconds old, so the right time is this far ahead of the machine's.
RIGHT_OFFSET = 7200


@pytest.mark.bug("B401", xfail=True, strict=False)
def test_slow_clock_withholds_dates():
    with ConsensusCluster(3, 1) as cluster:
        healthy_origin, dead_origin, slow_origin = cluster.origins
        right_clock = AdjustableClock(cluster, cluster.origins if IS_CONTROL else [healthy_origin, dead_origin])
        right_clock.set_offset(RIGHT_OFFSET)
        if not IS_CONTROL:
            # Under a slow leader, the dates would follow its clock.
            require_condition(cluster.restart_node(slow_origin).returncode == 0, "the slow origin has restarted")
        cluster.environment = right_clock.environment
        cluster.admin_config = cluster.create_admin_config([healthy_origin])
        for version in range(40):
            cluster.publish_files({"index": b"%d" % version})
        cluster.kill_node(dead_origin)
        require_condition(cluster.fetch_until_answered("/", 60)[0] == 200, "two origins serve")
        for version in range(40, 43):
            cluster.publish_files({"index": b"%d" % version})
            status, _, headers = cluster.fetch_until_answered("/", 60)
            require_condition(status == 200, f"the listing has status {status}")
            assert "Last-Modified" in headers
