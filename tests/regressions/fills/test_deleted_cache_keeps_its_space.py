"""CACHE-4, CACHE-2: after its cache directory is deleted, an edge uses up to twice `cache.disk_size`.

Trigger: an edge with cache.disk_size = 256 MiB has run for 2 minutes. Its full cache directory is deleted. A few small files
stay popular, while 400 MiB of other content pass through.
Expected: the cache occupies at most 256 MiB.
Got: about 500 MiB. Deleted packs stay open, and eviction cannot punch holes in them, because it opens them by path. Each
keeps all its blocks until its last record is evicted. --control omits the deletion.
"""

import asyncio
import contextlib
import os
import time
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, Cluster, create_content
from regressions.support.disks import remove_live_directory
from regressions.support.http_client import fetch_paths

DISK_SIZE = 256 * MIB


def measure_pack_size(cluster, edge):
    """Returns the allocated bytes of the packs in the directory, and of those that the edge has open."""
    paths = list(Path(edge["data_directory"]).glob("cache/packs/*"))
    for path in Path(f"/proc/{cluster.list_pids(edge)[0]}/fd").iterdir():
        with contextlib.suppress(OSError):
            paths += [path] * (".pack" in os.readlink(path))
    return sum({status.st_ino: status.st_blocks * 512 for status in map(os.stat, paths)}.values())


@pytest.mark.manual
def test_deleted_cache_keeps_its_space():
    old_files = {}
    for index in range(24):
        old_files |= {
            f"/old/{index}": create_content(("old", index), 10 * MIB),
            f"/popular/{index}": create_content(index, 20_000),
        }
    new_files = {f"/new/{index}": create_content(("new", index), 10 * MIB) for index in range(40)}
    files, popular_paths = old_files | new_files, [path for path in old_files if path.startswith("/popular/")]

    with Cluster(edge_settings=["cache.memory_size=32MiB", f"cache.disk_size={DISK_SIZE // MIB}MiB"]) as cluster:
        edge, start_time = cluster.edges[0], time.monotonic()

        def download_paths(paths):
            for path in paths:
                require_condition(
                    asyncio.run(fetch_paths(cluster, edge, files, [path])) == {"ok": 1}, f"{path} is not served"
                )
                time.sleep(len(files[path]) / (50 * MIB))

        cluster.publish_files(files)
        download_paths(old_files)
        # In its first 2 minutes an edge closes its packs every 5 s.
        time.sleep(max(0, start_time + 126 - time.monotonic()))
        download_paths(old_files)
        if not IS_CONTROL:
            remove_live_directory(Path(edge["data_directory"]) / "cache")
        for path in new_files:
            download_paths([path, path, *popular_paths])
        time.sleep(6)
        size = measure_pack_size(cluster, edge)
    assert size <= DISK_SIZE * 1.05, (
        f"the edge's packs occupy {size // MIB} MiB, with cache.disk_size = {DISK_SIZE // MIB} MiB"
    )
