"""CACHE-3 ("Fills never loop"), CACHE-2: a holder that has lost a file from its disk fills it from the edge that is waiting for it.

Trigger: default settings, 8 edges in 2 regions. Edge 0 downloads 100 kB files first, and so is their holder. It restarts,
which empties its memory, and its cache directory is deleted (with `--corrupt`, the records are zeroed instead).
Other edges then request the files, one at a time.
Expected: the holder answers 404, and each file arrives within milliseconds.
Got: the holder and the owner wait for each other until a hedge. That takes 2 to 8 s per file.
--control deletes the directory before the restart, so that the holder knows that it lacks the files.
"""

import asyncio
import os
import time
from pathlib import Path

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import KIB, Cluster, create_content
from regressions.support.disks import remove_live_directory
from regressions.support.http_client import fetch_paths

MAX_DURATION, TIME_LIMIT = 1.5, 90


@pytest.mark.bug("B11")
def test_fills_loop_through_holder():
    files = {f"/{index}.deb": create_content(index, 100_000) for index in range(40)}

    def download_file(cluster, edge, path):
        start_time = time.monotonic()
        outcomes = asyncio.run(fetch_paths(cluster, edge, files, [path], timeout=100))
        require_condition(outcomes == {"ok": 1}, f"{path} gave {outcomes}")
        return round(time.monotonic() - start_time, 1)

    with Cluster(edge_count=8, region_count=2) as cluster:
        holder, *other_edges = cluster.edges
        cache_directory = Path(holder["data_directory"]) / "cache"
        cluster.publish_files(files)
        for path in files:
            download_file(cluster, holder, path)
        time.sleep(2)
        if IS_CONTROL:
            remove_live_directory(cache_directory)
        require_condition(cluster.restart_node(holder).returncode == 0, "the restart failed")
        time.sleep(2)
        if "--corrupt" in ARGUMENTS:
            for pack in cache_directory.glob("packs/*"):
                size = pack.stat().st_size
                os.truncate(pack, 16 * KIB)
                os.truncate(pack, size)
        elif not IS_CONTROL:
            remove_live_directory(cache_directory)
        durations = []
        for index, path in enumerate(files):
            if sum(durations) < TIME_LIMIT:
                durations.append(download_file(cluster, other_edges[index % len(other_edges)], path))
    stalls = [duration for duration in durations if duration > MAX_DURATION]
    assert len(stalls) <= 1, (
        f"{len(stalls)} of {len(durations)} downloads of 100 kB took over {MAX_DURATION} s: {stalls}; all took {sum(durations):.1f} s"
    )
