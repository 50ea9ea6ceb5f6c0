"""CACHE-8: an edge with a hanging extra disk cannot be stopped and started again.

The disk's probe is a write that the kernel does not interrupt. After SIGTERM the edge drains and logs "stopped", but that
thread keeps the process's listeners open. The next process cannot bind `link_address`, so one bad disk leaves no edge running.
"""

import signal
import subprocess
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, signal_node
from regressions.support.disks import create_loop_disk
from regressions.support.http_client import fetch_when_available
from regressions.support.waiting import wait_until


def wait_for_disk_count(cluster, edge, count):
    is_reached = wait_until(lambda: cluster.sum_metrics(edge, "cache_disk_up") == count, 30)
    require_condition(is_reached, f"the edge uses {count} disks")


@pytest.mark.bug("H625", xfail=True)
def test_hanging_disk_blocks_next_edge_process(cluster):
    edge = cluster.edges[0]
    cluster.kill_node(edge)
    disk = create_loop_disk(cluster.directory / "disk", 64 * MIB)
    (disk.path / "splitkey").mkdir()
    with open(edge["config"], "a") as file:
        file.write(f'\n[[cache.extra_disks]]\ndirectory = "{disk.path}/splitkey"\nsize = "32 MiB"\n')
    cluster.start_node(edge)
    cluster.wait_until_ready(edge)
    wait_for_disk_count(cluster, edge, 2)
    log_path = Path(edge["log"])
    try:
        if not IS_CONTROL:
            subprocess.run(["fsfreeze", "--freeze", disk.path], check=True)
            wait_for_disk_count(cluster, edge, 1)
        require_condition(fetch_when_available(cluster, "/hello.txt")[0] == 200, "the edge serves")
        log_length = len(log_path.read_text())
        signal_node(cluster, edge, signal.SIGTERM)
        require_condition(wait_until(lambda: "stopped" in log_path.read_text()[log_length:], 30), "the drain ends")
        wait_until(lambda: not cluster.list_pids(edge), 5)
        cluster.start_node(edge)
        status = fetch_when_available(cluster, "/hello.txt", timeout=10)[0]
        assert status == 200, log_path.read_text()[log_length:]
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", disk.path], capture_output=True, check=False)
        cluster.kill_node(edge)
        subprocess.run(["umount", "--lazy", disk.path], check=False)
