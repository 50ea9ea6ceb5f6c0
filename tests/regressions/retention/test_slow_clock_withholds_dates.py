"""A date is withheld only once it is an hour ahead of the clock (docs/publishing.md).

Trigger: quick publishes have put a listing's date a few seconds ahead. Of three origins, one then dies, and another's
clock is two hours behind: a follower's, or with --slow-leader the leader's. More publishes follow.
Bug: the date counts as over an hour ahead, so the listing has no `Last-Modified` for up to 2 s.
--control leaves all clocks right. Needs cc.
"""

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.clocks import AdjustableClock
from regressions.support.consensus import ConsensusCluster

# The credentials are only seconds old, so the right time is this far ahead of the machine's.
RIGHT_OFFSET = 7200


@pytest.mark.bug("B401")
@pytest.mark.bug("B401", "--slow-leader")
def test_slow_clock_withholds_dates():
    with ConsensusCluster(3, 1) as cluster:
        clocks = {origin["name"]: AdjustableClock(cluster, [origin]) for origin in cluster.origins}
        publisher_clock = AdjustableClock(cluster, [])
        for clock in (publisher_clock, *clocks.values()):
            clock.set_offset(RIGHT_OFFSET)
        cluster.environment = publisher_clock.environment
        for version in range(40):
            cluster.publish_files({"index": b"%d" % version})
        leader = cluster.find_leader()
        follower, dead_origin = (origin for origin in cluster.origins if origin is not leader)
        cluster.admin_config = cluster.create_admin_config([leader])
        cluster.kill_node(dead_origin)
        if not IS_CONTROL:
            clocks[(leader if "--slow-leader" in ARGUMENTS else follower)["name"]].set_offset(0)
        require_condition(cluster.fetch_until_answered("/", 60)[0] == 200, "two origins serve")
        for version in range(40, 50):
            cluster.publish_files({"index": b"%d" % version})
            status, _, headers = cluster.fetch_until_answered("/", 60)
            require_condition(status == 200, f"the listing has status {status}")
            assert "Last-Modified" in headers
