"""B1020: each idle edge of a large fleet sent every origin a probe in 15 s, and a ping on each link in 20 s.

Trigger: 3 origins and 34 edges without clients.
Expected: the spare origins' relay links and connections for probes fall silent, and stay open. Edges still leave a paused
origin before a client arrives, and all notice a restart.
"""

import re
import signal
import subprocess
from pathlib import Path

import pytest

from regressions.support.cluster import DeployedCluster, signal_node
from regressions.support.http_client import fetch_responses
from regressions.support.waiting import wait_until

EDGE_COUNT, WORKER_COUNT = 34, 3
# Longer than the 30 s after which an origin closes a link that it expects pings on.
MIN_SILENCE_MILLISECONDS = 45_000


def count_silent_connections(cluster, origin):
    """Counts the edges' connections on which `origin` has received nothing for long."""
    edge_pids = {pid for edge in cluster.edges for pid in cluster.list_pids(edge)}
    rows = subprocess.check_output(["ss", "-HOtinp", "state", "established", "dst", origin["link_address"]], text=True)
    matches = re.findall(r"pid=(\d+).* lastsnd:(\d+)", rows)
    return sum(int(pid) in edge_pids and int(silence) > MIN_SILENCE_MILLISECONDS for pid, silence in matches)


def is_origin_passed_over(cluster, edge, origin):
    return cluster.sum_metrics(edge, f'origin_latency_seconds.*"{origin["name"]}"') == float("inf")


@pytest.mark.bug("B1020")
def test_idle_edges_keep_origins_busy():
    with DeployedCluster(3, EDGE_COUNT, edge_settings=[f"relay.workers={WORKER_COUNT}"]) as cluster:
        first, _, last = sorted(cluster.origins, key=lambda origin: origin["name"])
        # An edge has a link for each worker, and a connection for probes. A slow sample repeats a probe, so
        # half of those suffice.
        expected_count = EDGE_COUNT * WORKER_COUNT + EDGE_COUNT // 2
        assert wait_until(lambda: count_silent_connections(cluster, last) >= expected_count, 240, interval=2)
        assert "the edge has sent nothing" not in Path(last["log"]).read_text()

        signal_node(cluster, first, signal.SIGSTOP)
        # A busy machine may have changed an edge's ranking.
        assert wait_until(
            lambda: sum(is_origin_passed_over(cluster, edge, first) for edge in cluster.edges) > EDGE_COUNT // 2,
            40,
            interval=1,
        )
        signal_node(cluster, first, signal.SIGCONT)

        cluster.kill_node(last)
        cluster.start_node(last)
        cluster.wait_until_ready(last)
        assert wait_until(
            lambda: cluster.sum_metrics(last, "origin_open_links") >= EDGE_COUNT * WORKER_COUNT, 40, interval=1
        )
        for edge in cluster.edges:
            assert wait_until(
                lambda edge=edge: fetch_responses(cluster, ["/hello.txt"], edge) == [(200, b"hello\n")], 30
            )
