"""CRED-2 (X35, H93): some replaced processes of a revoked edge never learn of it, so their downloads stall.

Trigger: the edge restarts in place 40 times (the first argument changes the count), each process keeps one slow
download, and the edge is revoked. No node fails. Past the limit of 64 connections the processes evict each other's
polls, and only an open poll tells an edge of its own revocation.
Expected: each download ends 5 s after its tags run out. With --control, the edge restarts 10 times.
"""

import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL
from regressions.support.cluster import MIB, Cluster, create_content
from regressions.support.commands import run_checked
from regressions.support.http_client import SlowDownload


@pytest.mark.bug("H120")
def test_replaced_edges_miss_revocation():
    RESTART_COUNT = 10 if IS_CONTROL else int(ARGUMENTS[0]) if ARGUMENTS else 40
    image = create_content("image", MIB) * 200

    with Cluster(edge_settings=["relay.workers=1", "cache.memory_size=4MiB"]) as cluster:
        edge, downloads = cluster.edges[0], []
        cluster.publish_files({"live.iso": image})
        for _ in range(RESTART_COUNT):
            downloads.append(SlowDownload(cluster, edge, "/live.iso", image, 50_000))
            run_checked(cluster, "restart", config=edge["config"])
        time.sleep(5)
        run_checked(cluster, "revoke", edge["name"])
        time.sleep(2)
        for download in downloads:
            download.bytes_per_second = 0
        time.sleep(25)
        stalled_count = sum(download.outcome is None for download in downloads)
    assert stalled_count == 0, f"{stalled_count} of {RESTART_COUNT} downloads were still open after 25 s"
