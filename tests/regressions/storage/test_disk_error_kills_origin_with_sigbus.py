"""CAT-3, CAT-4, AVL-7: a read error or a full Btrfs file system ends an origin with SIGBUS.

SQLite maps `pages.sqlite-shm` into memory, so an I/O error on that file is a signal instead of an error code.

Trigger: three origins with default settings; the edge uses only one, whose data directory is on ext4 on a loop device.
The kernel reclaims that origin's mapped file pages, as it does under memory pressure (process_madvise). The device then
fails every request with EIO, and a publish makes a snapshot due. With --full, the file system is Btrfs and fills up
during publishes instead; nothing is reclaimed and the device never fails.
Expected: "The origin keeps serving and applying commands" (docs/catalog-storage.md); no node exits by itself.
Got: the process dies of SIGBUS without a log line, which closes all of its connections.

--control keeps the disk fault, and leaves out the reclaim or uses ext4 instead of Btrfs.
"""

import ctypes
import os
import random
import subprocess
import time
from pathlib import Path

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import KIB, MIB
from regressions.support.consensus import ConsensusCluster
from regressions.support.disks import use_loop_disks
from regressions.support.waiting import wait_until

SYS_PROCESS_MADVISE, MADV_PAGEOUT = 440, 21


def reclaim_mapped_pages(pid, directory):
    """Evicts the clean pages that process `pid` has mapped from files below `directory`."""
    descriptor = os.pidfd_open(pid)
    for line in Path(f"/proc/{pid}/maps").read_text().splitlines():
        if str(directory) in line:
            start, end = (int(address, 16) for address in line.split()[0].split("-"))
            vector = (ctypes.c_size_t * 2)(start, end - start)
            result = ctypes.CDLL(None).syscall(SYS_PROCESS_MADVISE, descriptor, vector, 1, MADV_PAGEOUT, 0)
            require_condition(result >= 0, "process_madvise failed")
    os.close(descriptor)


def fail_device(disk):
    """Sets the capacity of the loop device of `disk` to 0, so that each read and write gives EIO."""
    device = subprocess.check_output(["findmnt", "-n", "-o", "SOURCE", disk.path], text=True).strip()
    os.truncate(disk.image, 0)
    subprocess.run(["losetup", "--set-capacity", device], check=True)


def sync_disk(disk):
    subprocess.run(["sync", "-f", disk.path], check=False)


@pytest.mark.bug("X613", xfail=True)
@pytest.mark.bug("X613", "--full", xfail=True)
def test_disk_error_kills_origin_with_sigbus():
    file_system = "btrfs" if "--full" in ARGUMENTS and not IS_CONTROL else "ext4"
    with (
        ConsensusCluster(3, 1) as cluster,
        use_loop_disks(cluster, cluster.origins[2:], 300 * MIB, file_system) as disks,
    ):
        origin, (disk,) = cluster.origins[2], disks
        (process,) = (child for child in cluster.children if child.pid in origin["process_groups"])
        cluster.attach_edge(cluster.edges[0], [origin])
        config = cluster.create_admin_config(cluster.origins[:2])

        def publish_directory(name, file_count=6000):
            files = {f"{name}/{index:0200}": b"hello\n" for index in range(file_count)}
            publish = cluster.start_publish(files, config=config)
            require_condition(publish.wait() == 0, publish.stdout.read())

        publish_directory("first")
        snapshot_path = Path(origin["data_directory"], "catalog", "snapshot")
        require_condition(wait_until(snapshot_path.exists, 20), "the origin wrote no snapshot")
        time.sleep(3)
        sync_disk(disk)
        if "--full" in ARGUMENTS:
            deadline, index = time.monotonic() + 40, 0
            while process.poll() is None and time.monotonic() < deadline:
                index += 1
                disk.remove_filler()
                sync_disk(disk)
                disk.fill_disk(random.randrange(1200, 2600) * KIB)
                publish_directory(f"pool-{index}")
                for _ in range(6):
                    time.sleep(0.3)
                    sync_disk(disk)
                    disk.fill_disk()
        else:
            if not IS_CONTROL:
                reclaim_mapped_pages(process.pid, disk.path)
            fail_device(disk)
            publish_directory("second")
            wait_until(process.poll, 8)
        assert process.poll() is None, f"{origin['name']} has exited with status {process.returncode}"
        assert cluster.fetch_until_answered("/hello.txt", 10)[:2] == (200, b"hello\n")
