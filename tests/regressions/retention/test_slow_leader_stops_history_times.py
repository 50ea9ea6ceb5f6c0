"""PUB-18: with one origin dead and the leader's clock two hours slow, the times in `history` stand still.

--control leaves all clocks right. Needs cc.
"""

import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.clocks import AdjustableClock
from regressions.support.commands import get_history
from regressions.support.consensus import DeployedConsensusCluster

# The credentials are only seconds old, so the right time is this far ahead of the machine's.
RIGHT_OFFSET = 7200


@pytest.mark.bug("B401", xfail=True)
def test_slow_leader_stops_history_times():
    with DeployedConsensusCluster(3) as cluster:
        clocks = {origin["name"]: AdjustableClock(cluster, [origin]) for origin in cluster.origins}
        publisher_clock = AdjustableClock(cluster, [])
        for clock in (publisher_clock, *clocks.values()):
            clock.set_offset(RIGHT_OFFSET)
        cluster.environment = publisher_clock.environment
        cluster.publish_files({"index": b"0"})
        leader = cluster.find_leader()
        cluster.admin_config = cluster.create_admin_config([leader])
        cluster.kill_node(next(origin for origin in cluster.origins if origin is not leader))
        if not IS_CONTROL:
            clocks[leader["name"]].set_offset(0)
        require_condition(cluster.fetch_until_answered("/", 60)[0] == 200, "two origins do not serve")
        for content in (b"1", b"2"):
            time.sleep(3)
            cluster.publish_files({"index": content})
        earlier, later = get_history(cluster)["generations"][-2:]
    assert earlier["published_at"] < later["published_at"]
