"""PUB-15: content that an edge cached shortly before a power loss survives a later takedown in its pack.

Trigger: an edge on ext4 caches a file, and loses power 8 s later. The script kills the edge and continues with a copy of
its loop device, which has only what reached the disk. The file is then taken down.
Expected: the edge deletes the content within about 5 s.
Got: the whole file stays in the pack. Its content was written with O_DIRECT, but its slot only to the page cache.
--control syncs before the power loss. Needs root, loop devices and mkfs.ext4; mounts are in a namespace of their own.
"""

import asyncio
import shutil
import subprocess
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import create_content
from regressions.support.disks import is_on_disk, list_packs_with
from regressions.support.http_client import fetch_paths
from regressions.support.waiting import measure_wait_time

TIMEOUT = 30


def run_program(*arguments):
    subprocess.run(list(map(str, arguments)), check=True)


@pytest.mark.bug("X17")
def test_takedown_misses_content_after_power_loss(cluster):
    files = {"/older.deb": create_content(1, 100_000), "/leaked.key": create_content(2, 100_000)}

    edge = cluster.edges[0]
    data_directory, image, snapshot = (
        edge["data_directory"],
        cluster.directory / "disk.img",
        cluster.directory / "snapshot.img",
    )

    def start_edge_on(disk):
        run_program("mount", "-o", "loop", disk, data_directory)
        cluster.start_node(edge)
        cluster.wait_until_ready(edge)

    def cache_file(path):
        require_condition(asyncio.run(fetch_paths(cluster, edge, files, [path])) == {"ok": 1}, f"{path} is not served")
        time.sleep(1)

    cluster.publish_files(files)
    cluster.kill_node(edge)
    run_program("truncate", "-s", "64M", image)
    run_program("mkfs.ext4", "-q", "-b", "4096", image)
    try:
        start_edge_on(image)
        cache_file("/older.deb")
        run_program("sync", "-f", data_directory)
        cache_file("/leaked.key")
        time.sleep(7)
        if IS_CONTROL:
            run_program("sync", "-f", data_directory)
        cluster.kill_node(edge)
        shutil.copyfile(image, snapshot)
        run_program("umount", data_directory)
        start_edge_on(snapshot)
        require_condition(is_on_disk(edge, files["/older.deb"]), "the synced file is not on the disk")
        result = cluster.run_command("takedown", "/leaked.key")
        require_condition(result.returncode == 0, result.output)
        delay = measure_wait_time(lambda: not list_packs_with(edge, files["/leaked.key"]), TIMEOUT, interval=0.1)
    finally:
        cluster.kill_node(edge)
        subprocess.run(["umount", data_directory], check=False)
    assert delay is not None, (
        f"the whole file is still in the edge's pack {TIMEOUT} s after its takedown"
        if delay is None
        else f"the edge deleted the content after {delay:.1f} s"
    )
