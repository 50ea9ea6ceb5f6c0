"""W1011: while an edge has been down since before an origin's start, that origin loses other edges' metric series.

Trigger: edge-0 of four stops, and the origin restarts.
Expected: `splitkey_origin_edge_responses_total` counts the responses of each edge.
Got: the series of edge-0 and of one running edge are absent.
With --control, edge-0 keeps running.
"""

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import DeployedCluster
from regressions.support.http_client import fetch_path
from regressions.support.waiting import wait_until


@pytest.mark.bug("W1011")
def test_down_edge_resets_response_counters():
    def count_edges(state):
        return cluster.sum_metrics(origin, f'origin_edges.*"{state}"')

    def count_responses():
        return [cluster.sum_metrics(origin, f'origin_edge_responses_total.*"{edge["name"]}"') for edge in edges]

    with DeployedCluster(1, 4) as cluster:
        origin, edges = cluster.origins[0], cluster.edges[0 if IS_CONTROL else 1 :]
        require_condition(wait_until(lambda: count_edges("up") == 4, 60), "the origin does not list every edge")
        if not IS_CONTROL:
            cluster.kill_node(cluster.edges[0])
        result = cluster.restart_node(origin)
        require_condition(result.returncode == 0, result.output)
        is_settled = wait_until(lambda: (count_edges("up"), count_edges("down")) == (len(edges), 4 - len(edges)), 60)
        require_condition(is_settled, "the origin does not list every edge after its restart")
        require_condition(wait_until(lambda: len(cluster.list_pids(origin)) == 1, 60), "the old process still runs")
        for edge in edges:
            cluster.wait_until_ready(edge)
            require_condition(fetch_path(cluster, "/hello.txt", edge=edge)[0] == 200, "an edge does not serve")
        assert wait_until(lambda: count_responses() == [1] * len(edges), 20), count_responses()
        assert 'cuts_downloads{edge="edge-0"' in cluster.get_endpoint(origin, "/metrics")
