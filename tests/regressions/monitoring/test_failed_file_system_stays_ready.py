"""OPS-3, OPS-4 (B49, H89): `/ready` is 200 only if the node can serve, and `status` reports a disk that completes no write.

Trigger: the file system of one origin's `blobs` shuts down, as XFS does after an I/O error. Each read and write fails
with EIO.
Expected: `/ready` is 503, and `status` has a `disk_fault` for that origin.
Got: the disk probe ignores errors, so the origin stays ready and keeps its share of the clients.
`--origins N` sets the number of origins (default 3). `--control` leaves the fault out. Needs root.
"""

import collections
import json
import subprocess
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, get_option, log_line
from regressions.support.cluster import KIB, MIB, create_content
from regressions.support.consensus import ConsensusCluster
from regressions.support.disks import LoopDisk
from regressions.support.http_client import fetch_responses
from regressions.support.waiting import wait_until


@pytest.mark.bug("H115")
def test_failed_file_system_stays_ready():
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
                disk.drop_unsynced_writes()
            is_ready = not wait_until(lambda: not cluster.is_ready(origin), 22)
            log_line(cluster.run_command("status").stdout.splitlines()[0])
            faults = [
                entry.get("disk_fault")
                for entry in json.loads(cluster.run_command("status", "--json").stdout)["origins"]
            ]
            rounds = [
                dict(collections.Counter(status for status, _ in fetch_responses(cluster, files, timeout=8)))
                for _ in range(3)
            ]
            log_line("ready after the requests:", cluster.is_ready(origin), cluster.run_command("status").stdout[:600])
        finally:
            cluster.kill_node(origin)
            subprocess.run(["umount", "-l", disk.path], check=False)
    assert is_ready == IS_CONTROL and any(faults) != IS_CONTROL, (
        f"ready: {is_ready}; disk_fault: {faults}; statuses of three rounds of requests: {rounds}"
    )
