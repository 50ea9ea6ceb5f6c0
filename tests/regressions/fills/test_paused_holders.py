"""K26, CACHE-5: paused holders delay cold files by many seconds, and make edges avoid healthy peers.

Trigger: 12 edges in 3 regions. The edges of one region download files of 100 kB and 1.5 MB first, and are then paused (SIGSTOP).
The other edges request the files at the same time.
Expected: each arrives within 8 s, and only paused edges are avoided ("No peer can make others avoid a third").
Got: 6.6 to 7 s, and a healthy edge that was waiting for a paused one is avoided. --control omits the pause.
"""

import asyncio
import collections
import os
import re
import signal
import time
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import Cluster, create_content
from regressions.support.http_client import fetch_paths


def list_avoided_names(edges):
    return collections.Counter(
        name
        for edge in edges
        for name in re.findall(r"avoiding a fill source node=(\S+)", Path(edge["log"]).read_text())
    )


@pytest.mark.manual
def test_paused_holders():
    files = {f"/{index}.deb": create_content(index, (100_000, 1_500_000)[index % 3 > 0]) for index in range(120)}

    async def download_file(cluster, edge, path, delay):
        await asyncio.sleep(delay)
        start_time = time.monotonic()
        require_condition(
            await fetch_paths(cluster, edge, files, [path], timeout=100) == {"ok": 1}, f"{path} is not served"
        )
        return time.monotonic() - start_time

    async def download_files(cluster, edges):
        return await asyncio.gather(
            *(download_file(cluster, edges[index % len(edges)], path, index / 20) for index, path in enumerate(files))
        )

    with Cluster(edge_count=12, region_count=3) as cluster:
        holders = [edge for edge in cluster.edges if edge["region"] == cluster.edges[0]["region"]]
        healthy_edges = [edge for edge in cluster.edges if edge not in holders]
        cluster.publish_files(files)
        asyncio.run(download_files(cluster, holders))
        earlier_names = list_avoided_names(healthy_edges)
        for pid in [] if IS_CONTROL else [pid for edge in holders for pid in cluster.list_pids(edge)]:
            os.kill(pid, signal.SIGSTOP)
        max_duration = max(asyncio.run(download_files(cluster, healthy_edges)))
        time.sleep(3)
        avoided_names = sorted(
            set(list_avoided_names(healthy_edges) - earlier_names) & {edge["name"] for edge in healthy_edges}
        )
    assert max_duration <= 8 and not avoided_names, (
        f"the slowest file took {max_duration:.1f} s; healthy edges that were avoided: {avoided_names}"
    )
