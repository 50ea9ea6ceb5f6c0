"""A slow member of a read group delays the requests at every other member.

Trigger: one of three origins of a region runs for 30 ms of each 300 ms.
Expected: it leaves the group, the other two prove their barriers between themselves, and `status` names it.
Got: it stays, so each request of the region waits for it or for a majority of the voters.
"""

import contextlib

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.consensus import ConsensusCluster
from regressions.support.slow_origins import list_slow_members, starve_origin
from regressions.support.waiting import wait_until


@pytest.mark.bug("H211")
def test_slow_member_delays_its_region():
    with ConsensusCluster(6, 1, ["workers=1"], ["relay.workers=1"], dev_arguments=["--origin-regions", "2"]) as cluster:
        slow_origin = cluster.origins[-1]
        partners = [origin for origin in cluster.origins[:-1] if origin["region"] == slow_origin["region"]]

        def list_members():
            return cluster.list_origins()["read_groups"].get(slow_origin["region"], [])

        def takes_regional_barrier():
            regional_count = cluster.sum_metrics(partners[0], "regional_barriers")
            for _ in range(20):
                assert cluster.fetch_path("/file")[:2] == (200, b"new")
            return cluster.sum_metrics(partners[0], "regional_barriers") > regional_count

        require_condition(wait_until(lambda: len(list_members()) == 3, 20), "the read group has formed")
        cluster.attach_edge(cluster.edges[0], partners[:1])
        with contextlib.nullcontext() if IS_CONTROL else starve_origin(cluster, slow_origin):
            if not IS_CONTROL:
                assert wait_until(lambda: list_members() == [origin["name"] for origin in partners], 30)
                assert slow_origin["name"] in list_slow_members(cluster)
            assert cluster.start_publish({"file": b"new"}, config=cluster.create_admin_config(partners)).wait(60) == 0
            # After a change of the groups, barriers need a majority until the members have acknowledged it.
            assert wait_until(takes_regional_barrier, 10)
