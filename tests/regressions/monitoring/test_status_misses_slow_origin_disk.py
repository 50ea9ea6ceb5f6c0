"""B391: `status` does not name an origin with a slow disk unless two edges have connections to it.

Trigger: the first of three origins takes 200 ms for each read, and only one of two edges has clients.
Expected: a problem names that origin within TIMEOUT_SECONDS. Got: one edge had a verdict, and `status` had no problem.
--control has the same fault, and clients at both edges.
"""

import pytest

from regressions.support.case import IS_CONTROL, log_line
from regressions.support.cluster import Cluster, create_content
from regressions.support.http_client import BackgroundLoad
from regressions.support.slow_origins import FAULTS, install_slow_disk, list_slow_members
from regressions.support.waiting import wait_until

TIMEOUT_SECONDS = 20
ORIGIN_SETTINGS, EDGE_SETTINGS = ["concentrate_load=true", "workers=4"], ["relay.workers=1"]


@pytest.mark.bug("B391")
def test_status_misses_slow_origin_disk():
    files = {f"/{index}": create_content(index, 20_000) for index in range(8)}
    with Cluster(origin_count=3, edge_count=2, origin_settings=ORIGIN_SETTINGS, edge_settings=EDGE_SETTINGS) as cluster:
        origin = cluster.origins[0]
        install_slow_disk(cluster, origin)
        cluster.publish_files(files)
        edges = cluster.edges if IS_CONTROL else cluster.edges[:1]
        loads = [BackgroundLoad(cluster, [edge], files, interval=0.05, range_fraction=0) for edge in edges]
        wait_until(lambda: cluster.sum_metrics(origin, "origin_open_connections") >= 7 * len(edges), 30)
        with FAULTS["slow-disk"](cluster, origin):
            is_named = wait_until(
                lambda: origin["name"] in list_slow_members(cluster, "slow_origin"), TIMEOUT_SECONDS, interval=0.5
            )
        verdict_counts = [
            cluster.sum_metrics(edge, f"slow_origin_verdicts.*{origin['name']}") for edge in cluster.edges
        ]
        log_line([load.stop_load() for load in loads])
    assert is_named, f"`status` does not name {origin['name']}; verdicts of each edge: {verdict_counts}"
