"""A leader that is slow, but never silent for an election timeout, stays the leader.

Trigger: the leader of three origins runs for 30 ms of each 300 ms, or (--loss) loses 15% of its packets.
Expected: another origin leads, `status` names the slow one, and publishes and requests succeed.
Got: every publish waits for the slow origin. `status` reports no problem.

--healthy has no fault, and expects the leader to stay.
"""

from pathlib import Path

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL
from regressions.support.consensus import ConsensusCluster
from regressions.support.http_client import BackgroundLoad
from regressions.support.slow_origins import list_slow_members, lose_packets, starve_origin
from regressions.support.waiting import wait_until


@pytest.mark.bug("H210")
@pytest.mark.bug("H210", "--loss")
@pytest.mark.bug("H210", "--healthy")
def test_slow_leader_keeps_leading():
    with ConsensusCluster(3, 1, ["workers=1"], ["relay.workers=1"]) as cluster:
        leader = cluster.find_leader()
        if IS_CONTROL or "--healthy" in ARGUMENTS:
            load = BackgroundLoad(cluster, cluster.edges, {"/hello.txt": b"hello\n"}, interval=0.01)
            assert not wait_until(lambda: "handing over" in Path(leader["log"]).read_text(), 10)
            load.stop_load()
            assert list_slow_members(cluster) == []
            return
        followers = [origin for origin in cluster.origins if origin is not leader]
        with (lose_packets if "--loss" in ARGUMENTS else starve_origin)(cluster, leader):
            assert wait_until(lambda: any(cluster.sum_metrics(origin, "is_leader") for origin in followers), 30)
            assert wait_until(lambda: list_slow_members(cluster) == [leader["name"]], 30)
            assert cluster.start_publish({"file": b"new"}, config=cluster.create_admin_config(followers)).wait(60) == 0
            assert cluster.fetch_until_answered("/file", 30)[:2] == (200, b"new")
