"""H1010: each heartbeat, and each forward of heartbeats, is an HTTP/2 request that wakes an idle origin.

Trigger: 5 origins and 4 edges, which count as a large fleet, and no clients.
Expected: every origin answers batched calls. Even so, each origin and each edge notices a paused edge and its return,
and no edge is dropped while an origin restarts in place or is paused.
With --clock-offset, the edges' heartbeats just miss the origins' batches.
With --old-origins or --old-edges, three origins or two edges run release 0.5.0.
"""

import os
import signal
import time

import pytest

from regressions.support.case import ARGUMENTS
from regressions.support.clocks import AdjustableClock
from regressions.support.cluster import BINARY, DeployedCluster, signal_node
from regressions.support.commands import install_binary
from regressions.support.waiting import wait_until

# Longer than an edge stays up without a heartbeat.
OBSERVATION_SECONDS = 7


@pytest.mark.bug("H1010")
@pytest.mark.bug("H1010", "--clock-offset")
@pytest.mark.bug("H1010", "--old-origins")
@pytest.mark.bug("H1010", "--old-edges")
def test_heartbeats_wake_origins():
    def count_edges(origins, edges):
        return {cluster.sum_metrics(origin, 'origin_edges.*"up"') for origin in origins} | {
            cluster.sum_metrics(edge, "edge_fill_peers") + 1 for edge in edges
        }

    def wait_for_edges(origins, edges):
        assert wait_until(lambda: count_edges(origins, edges) == {len(edges)}, 60, 0.2), count_edges(origins, edges)

    def assert_edges_stay_up(origins):
        end_time = time.monotonic() + OBSERVATION_SECONDS
        while time.monotonic() < end_time:
            assert count_edges(origins, cluster.edges) == {len(cluster.edges)}
            time.sleep(0.2)

    def wait_for_batched_calls(origin):
        def count_calls():
            return cluster.sum_metrics(origin, "link_batched_calls_total")

        expected_count = count_calls() + 10
        assert wait_until(lambda: count_calls() >= expected_count, 60, 0.2), f"{origin['name']} gets no batched calls"

    is_mixed = bool({"--old-origins", "--old-edges"} & set(ARGUMENTS))
    binary = os.environ["SPLITKEY_0_5"] if is_mixed else BINARY
    edge_settings = ["relay.workers=1", "control.max_full_mesh_edges=0"]
    with DeployedCluster(5, 4, ["workers=1"], edge_settings, binary=binary) as cluster:
        origins, edges = cluster.origins, cluster.edges
        new_origins = origins[:2] if "--old-origins" in ARGUMENTS else origins
        new_edges = edges[:2] if "--old-edges" in ARGUMENTS else edges
        install_binary(cluster, BINARY)
        for node in new_origins + new_edges if is_mixed else []:
            cluster.kill_node(node)
            cluster.start_node(node)
            cluster.wait_until_ready(node)
        if "--clock-offset" in ARGUMENTS:
            AdjustableClock(cluster, edges, lead_nanoseconds=870_000_000)
        wait_for_edges(origins, edges)
        for origin in new_origins:
            wait_for_batched_calls(origin)

        signal_node(cluster, edges[0], signal.SIGSTOP)
        wait_for_edges(origins, edges[1:])
        signal_node(cluster, edges[0], signal.SIGCONT)
        wait_for_edges(origins, edges)

        result = cluster.restart_node(origins[0])
        assert result.returncode == 0, result.output
        wait_for_edges(origins, edges)
        assert_edges_stay_up(origins)
        wait_for_batched_calls(origins[0])

        signal_node(cluster, origins[1], signal.SIGSTOP)
        assert_edges_stay_up([origins[0], *origins[2:]])
