"""CRED-2 (X35): with more processes than connections to the origin, an edge follows a revocation late.

Trigger: the edge restarts in place 90 times. Each process keeps a slow download, and has filled from a peer. The peer
is paused, so that it closes nothing itself, and revoked. At least 27 processes have no poll open at that moment.
Expected: every process closes its connections to the peer within 1 s. With --control, the edge restarts 5 times.
"""

import asyncio
import os
import signal
import subprocess
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import KIB, MIB, Cluster, create_content
from regressions.support.commands import run_checked
from regressions.support.http_client import Connection, SlowDownload


async def fetch_uncached_ranges(cluster, edge, process_index):
    connection = await Connection.open(cluster, edge)
    for offset in range(process_index * 64 * KIB, 48 * MIB, 6 * MIB):
        await connection.get_response("/ranges.iso", f"Range: bytes={offset}-{offset}\r\n")
    connection.close()


def count_connections(address):
    return subprocess.check_output(["ss", "-Htn", "state", "established", "dst", address]).count(b"\n")


@pytest.mark.bug("X35", xfail=True, strict=False)
def test_replaced_edges_follow_revocation_late():
    files = {"/live.iso": create_content("live", 30 * MIB), "/ranges.iso": create_content("ranges", 48 * MIB)}

    with Cluster(edge_count=2, edge_settings=["relay.workers=1", "cache.memory_size=4MiB"]) as cluster:
        edge, peer = cluster.edges
        cluster.publish_files(files)
        for process_index in range(5 if IS_CONTROL else 90):
            asyncio.run(fetch_uncached_ranges(cluster, edge, process_index))
            SlowDownload(cluster, edge, "/live.iso", files["/live.iso"], 20_000)
            run_checked(cluster, "restart", config=edge["config"])
        time.sleep(5)
        os.kill(cluster.list_pids(peer)[0], signal.SIGSTOP)
        initial_count = count_connections(peer["link_address"])
        require_condition(initial_count > 0, "no process is connected to the peer")
        run_checked(cluster, "revoke", peer["name"])
        counts = []
        for _ in range(8):
            time.sleep(1)
            counts.append(count_connections(peer["link_address"]))
    assert counts[0] == 0, f"of {initial_count} connections to the peer, these were open after each second: {counts}"
