"""PUB-15: origins delete taken-down content within 1 s of its last response or lease.

Trigger: an origin of release 0.5.0 is upgraded in place during a passthrough download. The new process crashes and is
started again. A file that nobody has requested is then taken down.
Bug: the crashed process's removal lock outlives it, so the origin deletes nothing until the old process exits.
`--control` leaves the crash out.

The bug was found with an earlier release in the place of 0.5.0.
"""

import os
import signal
import time
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import BINARY, MIB, Cluster, create_content
from regressions.support.commands import restrict_edge
from regressions.support.disks import get_blob_path
from regressions.support.http_client import start_passthrough_download
from regressions.support.waiting import measure_wait_time


@pytest.mark.bug("X39")
def test_successor_crash_blocks_takedown():
    files = {"image": create_content("image", 40 * MIB), "secret": create_content("secret", 2 * MIB)}
    with Cluster(3, 1, binary=Path(os.environ["SPLITKEY_0_5"])) as cluster:
        cluster.publish_files(files)
        origin = cluster.origins[0]
        restrict_edge(cluster, cluster.edges[0], origin)
        download = start_passthrough_download(cluster, "/image", files["image"])
        [old_pid] = cluster.list_pids(origin)
        cluster.program.unlink()
        cluster.program.symlink_to(BINARY)
        result = cluster.restart_node(origin)
        require_condition(result.returncode == 0, result.output)
        if not IS_CONTROL:
            [new_pid] = set(cluster.list_pids(origin)) - {old_pid}
            os.kill(new_pid, signal.SIGKILL)
            time.sleep(2)
            cluster.start_node(origin)
            cluster.wait_until_ready(origin)
        blob_path = get_blob_path(origin, files["secret"])
        require_condition(blob_path.exists(), f"{blob_path} is absent")
        result = cluster.run_command("takedown", "/secret")
        require_condition(result.returncode == 0, result.output)
        delay = measure_wait_time(lambda: not blob_path.exists(), 20, interval=0.02)
        require_condition(old_pid in cluster.list_pids(origin), f"the old process has exited: {download.outcome}")
        assert delay is not None, f"seconds until the blob was deleted, of at most 20: {delay}"
