"""OPS-6: after a crash under load, the invoice counter is below the bytes that clients have accepted.

Trigger: the origin stops, restarts in place and is then killed, each time after a client has downloaded at full speed for 6 s.
Expected: the counter is an upper bound throughout, and only the crash adds an allowance. Got: it lacks up to 2 s.
--full-disk makes the origin's saves fail during the last download, of 1 GiB. --control waits 3 s before the kill.
"""

import os
import signal
import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import MIB, create_content
from regressions.support.consensus import ConsensusCluster
from regressions.support.disks import use_loop_disks
from regressions.support.waiting import measure_wait_time

IS_DISK_FULL = "--full-disk" in ARGUMENTS and not IS_CONTROL


def start_again(cluster, origin):
    cluster.kill_node(origin)
    cluster.start_node(origin)
    cluster.wait_until_ready(origin)


@pytest.mark.bug("B18")
@pytest.mark.bug("B18", "--full-disk", xfail=True, strict=False)
def test_crash_keeps_invoice_bound():
    content = create_content(1, 50 * MIB)

    def download_repeatedly(cluster, min_size=0):
        """Returns the accepted bytes."""
        size, end_time = 0, time.monotonic() + 6
        while size < min_size or time.monotonic() < end_time:
            require_condition(cluster.fetch_until_answered("/image", 30)[1] == content, "the download failed")
            size += len(content)
        return size

    with ConsensusCluster() as cluster, use_loop_disks(cluster, cluster.origins * IS_DISK_FULL, 128 * MIB) as disks:
        origin = cluster.origins[0]

        def sum_counter(kind_pattern="(?!claimed)"):
            return int(cluster.sum_metrics(origin, f'origin_edge_bytes_total.*kind="{kind_pattern}'))

        cluster.publish_files({"image": content})
        accepted_size = download_repeatedly(cluster)
        # `splitkey dev` has ended its origin without a drain.
        initial_allowance = sum_counter("crash_allowance")
        os.kill(*cluster.list_pids(origin), signal.SIGTERM)
        require_condition(
            measure_wait_time(lambda: not cluster.list_pids(origin), 60, interval=0.02) is not None,
            "the origin did not stop",
        )
        start_again(cluster, origin)
        accepted_size += download_repeatedly(cluster)
        require_condition(cluster.restart_node(origin).returncode == 0, "the restart failed")
        measure_wait_time(lambda: len(cluster.list_pids(origin)) == 1, 60, interval=0.02)
        time.sleep(3)
        for disk in disks:
            disk.fill_disk()
        accepted_size += download_repeatedly(cluster, IS_DISK_FULL * 1024 * MIB)
        early_allowance = sum_counter("crash_allowance") - initial_allowance
        time.sleep(3 if IS_CONTROL else 0)
        cluster.kill_node(origin)
        for disk in disks:
            disk.remove_filler()
        start_again(cluster, origin)
        measure_wait_time(lambda: sum_counter() - initial_allowance >= accepted_size, 15, interval=0.02)
        counted_size, allowance = sum_counter() - initial_allowance, sum_counter("crash_allowance") - initial_allowance
    assert counted_size >= accepted_size and not early_allowance, (
        f"clients accepted {accepted_size // MIB} MiB, and the counter has {counted_size // MIB}; "
        f"its allowance was {early_allowance // MIB} MiB before the crash, and {allowance // MIB} after it"
    )
