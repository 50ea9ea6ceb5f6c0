"""AVL-9: an origin that loses 2% of its packets keeps its clients, although their requests stall and two origins are idle.

Expected: its connections move within 40 s. --control loses 15%.
"""

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import DeployedCluster, create_content
from regressions.support.http_client import BackgroundLoad
from regressions.support.slow_origins import lose_packets
from regressions.support.waiting import wait_until


@pytest.mark.bug("H806", xfail=True, strict=False)
def test_slightly_lossy_origin_keeps_its_clients():
    files = {f"/{index}": create_content(index, 20_000) for index in range(8)}
    with DeployedCluster(origin_count=3, edge_settings=["relay.workers=1"]) as cluster:
        origin = cluster.origins[0]

        def count_connections():
            return cluster.sum_metrics(origin, "origin_open_connections")

        cluster.publish_files(files)
        load = BackgroundLoad(cluster, cluster.edges, files, connection_count=8, interval=0.02, range_fraction=0)
        require_condition(wait_until(lambda: count_connections() >= 7, 60), "the first origin lacks the clients")
        with lose_packets(cluster, origin, 15 if IS_CONTROL else 2):
            has_moved = wait_until(lambda: count_connections() == 0, 40)
        outcomes = load.stop_load()
    assert has_moved, outcomes
