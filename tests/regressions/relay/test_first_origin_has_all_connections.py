"""AVL-2: at light load one origin has every connection, so its death closes them all.

Expected: the death of one of three origins closes at most two thirds. --control sets `concentrate_load = false`.
"""

import asyncio

import pytest

from regressions.admission.test_idle_connections_fill_limit import is_served, open_and_request
from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import DeployedCluster, find_serving_origin

CONNECTION_COUNT = 60


async def count_closed_connections(cluster):
    connections = [await open_and_request(cluster, cluster.edges[0], "127.0.0.1") for _ in range(CONNECTION_COUNT)]
    require_condition(all(connections), "a connection was refused")
    cluster.kill_node(find_serving_origin(cluster))
    return (await asyncio.gather(*map(is_served, connections))).count(False)


@pytest.mark.bug("H801", xfail=True, strict=False)
def test_first_origin_has_all_connections():
    with DeployedCluster(origin_count=3, origin_settings=["concentrate_load=false"] * IS_CONTROL) as cluster:
        assert asyncio.run(count_closed_connections(cluster)) <= CONNECTION_COUNT * 2 // 3
