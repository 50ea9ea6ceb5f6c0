"""OPS-3, OPS-4 (H115): `/ready` is 200 only if the node can serve, and `status` reports a disk that completes no write.

Trigger: the device under one origin's `blobs` fails every read and write. ext4 aborts its journal and becomes read-only.
Expected: `/ready` is 503, and `status` has a `disk_fault` for that origin.
Got: only the first probe gets EIO, and later ones EROFS. After 5 s the origin is ready again, and refuses its clients.
`--origins N` sets the number of origins (default 3). `--control` leaves the fault out. Needs root.
`--transient` restores the device, and expects the origin to be ready on the read-only file system.
"""

import collections
import json
import os
import subprocess
import time
from pathlib import Path

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, get_option, log_line, require_condition
from regressions.support.cluster import KIB, MIB, create_content
from regressions.support.consensus import ConsensusCluster
from regressions.support.disks import LoopDisk
from regressions.support.http_client import fetch_responses
from regressions.support.waiting import wait_until

IS_TRANSIENT = "--transient" in ARGUMENTS
IS_READABLE = IS_CONTROL or IS_TRANSIENT


@pytest.mark.bug("H118")
@pytest.mark.bug("H118", "--transient")
def test_failed_ext4_disk_stays_ready():
    files = {f"/{index}": create_content(index, 300 * KIB) for index in range(60)}
    with ConsensusCluster(get_option("--origins", 3), 1) as cluster:
        origin = cluster.origins[0]
        cluster.publish_files(files)
        cluster.kill_node(origin)
        disk = LoopDisk({"data_directory": Path(origin["data_directory"]) / "blobs"}, 128 * MIB)
        try:
            cluster.start_node(origin)
            cluster.wait_until_ready(origin)
            cluster.fetch_until_answered("/hello.txt", 20)
            if not IS_CONTROL:
                device = subprocess.check_output(
                    ["findmnt", "-no", "SOURCE", "--mountpoint", disk.path], text=True
                ).strip()
                subprocess.run(["sync", "-f", disk.path], check=True)
                for path in filter(Path.is_file, disk.path.rglob("*")):
                    with open(path, "rb") as file:
                        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
                image = Path(disk.image).read_bytes()
                os.truncate(disk.image, 0)
                subprocess.run(["losetup", "--set-capacity", device], check=True)
                if IS_TRANSIENT:
                    require_condition(wait_until(lambda: not cluster.is_ready(origin), 30), "no probe has failed")
                    Path(disk.image).write_bytes(image)
                    subprocess.run(["losetup", "--set-capacity", device], check=True)
            samples = []
            for _ in range(22):
                time.sleep(1)
                samples.append(int(cluster.is_ready(origin)))
            is_ready = bool(samples[-1])
            log_line("readiness each second:", *samples)
            log_line(subprocess.run(["touch", disk.path / "file"], capture_output=True, text=True, check=False).stderr)
            log_line(cluster.run_command("status").stdout.splitlines()[0])
            faults = [
                entry.get("disk_fault")
                for entry in json.loads(cluster.run_command("status", "--json").stdout)["origins"]
            ]
            rounds = [
                dict(collections.Counter(status for status, _ in fetch_responses(cluster, files, timeout=8)))
                for _ in range(3)
            ]
            log_line("ready after the requests:", cluster.is_ready(origin))
        finally:
            cluster.kill_node(origin)
            subprocess.run(["umount", "-l", disk.path], check=False)
    assert is_ready == IS_READABLE and any(faults) != IS_READABLE, (
        f"ready: {is_ready}; disk_fault: {faults}; statuses of three rounds of requests: {rounds}"
    )
