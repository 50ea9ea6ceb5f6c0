"""REP-3, PUB-20: one damaged inode makes an origin abandon its whole blob disk if `blobs` is a symlink to it.

Trigger: `blobs` in the data directory is a symlink to a directory on another disk. One bit flips in the inode of `blobs/00`.
Expected: the origin keeps its intact blobs, and keeps storing on that disk.
Got: it renames the symlink, fails to move the entries, and starts with an empty store on the data directory's own file system.
With --mount, `blobs` is a mount point instead. --control omits the damage. Needs root.
"""

import os
import subprocess
import sys
from pathlib import Path

from consensus_helpers import ConsensusCluster, wait_until
from harness import MIB, create_content, log_line, report_result
from storage_helpers import IS_CONTROL, LoopDisk, enter_namespaces, get_option

enter_namespaces("-m")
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
        if "--mount" in sys.argv:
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
report_result(
    is_ready and is_on_volume,
    f"ready: {is_ready}; the store is on its volume: {is_on_volume}; it has {blob_count} of {len(files)} blobs; "
    f"the catalog's disk has {free_size // MIB} MiB free",
)
