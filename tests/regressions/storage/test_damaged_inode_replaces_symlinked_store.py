"""REP-3, PUB-20: one damaged inode makes an origin abandon its whole blob disk if `blobs` is a symlink to it.

Trigger: `blobs` in the data directory is a symlink to a directory on another disk. One bit flips in the inode of `blobs/00`.
Expected: the origin keeps its intact blobs, and keeps storing on that disk.
Got: it renames the symlink, fails to move the entries, and starts with an empty store on the data directory's own file system.
With --mount, `blobs` is a mount point instead. --control omits the damage. Needs root.
"""

import os
import subprocess
from pathlib import Path

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, get_option, log_line
from regressions.support.cluster import MIB, create_content
from regressions.support.consensus import ConsensusCluster
from regressions.support.disks import LoopDisk
from regressions.support.waiting import wait_until


@pytest.mark.bug("H68")
@pytest.mark.bug("H68", "--mount")
@pytest.mark.bug("H68", "--mount", "--inode", "blobs/packs")
@pytest.mark.bug("H68", "--mount", "--inode", "blobs/staging")
def test_damaged_inode_replaces_symlinked_store():
    files = {f"/pool/{index}": create_content(index, 2 * MIB) for index in range(40)}
    with ConsensusCluster(3, 1) as cluster:
        origin = cluster.origins[0]
        cluster.publish_files(files)
        store_path, volume_path = Path(origin["data_directory"]) / "blobs", cluster.directory / "volume"
        wait_until(lambda: len(list(store_path.glob("??/*"))) >= len(files), 20)
        cluster.kill_node(origin)
        volume_path.mkdir()
        store_path.rename(volume_path / "blobs")
        disks = [LoopDisk({"data_directory": volume_path}, 256 * MIB), LoopDisk(origin, 64 * MIB)]
        try:
            if not IS_CONTROL:
                disks[0].corrupt_inode(volume_path / get_option("--inode", "blobs/00"))
            if "--mount" in ARGUMENTS:
                store_path.mkdir()
                subprocess.run(["mount", "--bind", volume_path / "blobs", store_path], check=True)
            else:
                store_path.symlink_to(volume_path / "blobs")
            Path(origin["log"]).write_text("")
            cluster.start_node(origin)
            wait_until(lambda: cluster.is_ready(origin) or not cluster.list_pids(origin), 30)
            wait_until(lambda: disks[1].get_free_size() < 8 * MIB, 8)
            log_line(*[line for line in Path(origin["log"]).read_text().splitlines(True) if "INFO" not in line][:6])
            is_ready, free_size = cluster.is_ready(origin), disks[1].get_free_size()
            is_on_volume = os.stat(store_path).st_dev == os.stat(volume_path).st_dev
            blob_count = len(list(store_path.glob("??/*"))) if not is_on_volume else "all"
        finally:
            cluster.kill_node(origin)
            for disk in disks:
                subprocess.run(["umount", "-l", disk.path], capture_output=True, check=False)
    assert is_ready and is_on_volume, (
        f"ready: {is_ready}; the store is on its volume: {is_on_volume}; it has {blob_count} of {len(files)} blobs; "
        f"the catalog's disk has {free_size // MIB} MiB free"
    )
