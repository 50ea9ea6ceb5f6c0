"""CACHE-8, P5: an extra disk that completes reads but no write stays in use, so its share of new content is never cached.

The disk's writes hang, as with a stuck journal or an exhausted thin pool, while clients read its old content. Each read counts
as progress, so the disk stays up, and new segments are still assigned to it and dropped. The origin sends them again for each
download, although the edge's other disk has room. With --full, other data fills the file system instead.
"""

import asyncio
import contextlib
import subprocess
import threading
import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import MIB, Cluster, create_content
from regressions.support.disks import create_loop_disk
from regressions.support.http_client import BackgroundLoad, fetch_paths
from regressions.support.slow_origins import evict_from_page_cache
from regressions.support.waiting import wait_until

# The files exceed the memory tier and the page cache, as on an edge that needs several disks.
EDGE_SETTINGS = ["cache.memory_size=8MiB", "cache.disk_size=300MiB"]


def create_files(name, count):
    return {f"/{name}/{index}": create_content((name, index), 2 * MIB) for index in range(count)}


def download_files(cluster, files):
    """Returns the bytes that the origin sent for the downloads, over the bytes of `files`."""

    def count_sent_bytes():
        return cluster.sum_metrics(cluster.origins[0], "origin_sent_bytes_total")

    earlier_count = count_sent_bytes()
    outcomes = asyncio.run(fetch_paths(cluster, cluster.edges[0], files, files, connection_count=1, depth=1))
    require_condition(outcomes == {"ok": len(files)}, f"the downloads gave {outcomes}")
    time.sleep(1)
    return round((count_sent_bytes() - earlier_count) / sum(map(len, files.values())), 3)


def evict_repeatedly(directory, has_ended):
    while not has_ended.wait(0.2):
        evict_from_page_cache(directory)


@pytest.mark.bug("B618", xfail=True)
@pytest.mark.bug("B618", "--full", xfail=True)
def test_disk_without_writes_keeps_its_share():
    with Cluster(edge_settings=EDGE_SETTINGS) as cluster, contextlib.ExitStack() as stack:
        edge, old_files, new_files = cluster.edges[0], create_files("old", 20), create_files("new", 100)
        cluster.kill_node(edge)
        disk = create_loop_disk(cluster.directory / "disk", 384 * MIB)
        stack.callback(subprocess.run, ["umount", "--lazy", disk.path], check=False)
        (disk.path / "splitkey").mkdir()
        with open(edge["config"], "a") as file:
            file.write(f'\n[[cache.extra_disks]]\ndirectory = "{disk.path}/splitkey"\nsize = "300 MiB"\n')
        cluster.start_node(edge)
        cluster.wait_until_ready(edge)
        require_condition(wait_until(lambda: cluster.sum_metrics(edge, "cache_disk_up") == 2, 30), "both disks are up")
        cluster.publish_files(old_files | new_files)
        if "--full" in ARGUMENTS:
            if not IS_CONTROL:
                disk.fill_disk()
        else:
            require_condition(wait_until(lambda: download_files(cluster, old_files) < 0.01, 30), "the disks have files")
            has_ended = threading.Event()
            threading.Thread(target=evict_repeatedly, args=(disk.path, has_ended), daemon=True).start()
            stack.callback(has_ended.set)
            stack.callback(BackgroundLoad(cluster, [edge], old_files, 1, interval=0.1, range_fraction=0).stop_load)
            if not IS_CONTROL:
                subprocess.run(["fsfreeze", "--freeze", disk.path], check=True)
                stack.callback(subprocess.run, ["fsfreeze", "--unfreeze", disk.path], check=False)
        time.sleep(8)
        shares = [download_files(cluster, new_files) for _ in range(4)]
        up_count = cluster.sum_metrics(edge, "cache_disk_up")
        summary = f"the origin's share of each round: {shares}; disks up: {up_count}"
        print(summary)
        assert shares[-1] < 0.05, summary
