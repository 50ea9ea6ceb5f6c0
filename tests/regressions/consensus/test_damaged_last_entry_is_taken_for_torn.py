"""REP-8, P3: after a power loss, damage to the last confirmed log entry is taken for a torn write, and the old file is served.

Trigger: a sole origin on ext4 loses power right after a publish is confirmed. One bit of the log's last entry, which had been
synced, is then flipped.
Expected: the disk counts as corrupt and requests are refused, as they are when the same bit flips after a mere crash.
Got: the entry is dropped without a log line, and the replaced file is served with status 200.

--control has a crash in place of the power loss, with the same flipped bit. Needs root.
"""

import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, get_option, log_line
from regressions.support.cluster import MIB
from regressions.support.consensus import ConsensusCluster
from regressions.support.disks import flip_bit, use_loop_disks


@pytest.mark.bug("L7")
def test_damaged_last_entry_is_taken_for_torn():
    with ConsensusCluster() as cluster, use_loop_disks(cluster, cluster.origins, 128 * MIB) as (disk,):
        origin, log_path = cluster.origins[0], disk.path / "catalog/log"
        cluster.publish_files({"InRelease": b"old"})
        time.sleep(3)
        log_line(cluster.publish_files({"InRelease": b"new"}).output)
        time.sleep(get_option("--delay", 2))
        if not IS_CONTROL:
            disk.drop_unsynced_writes()
        cluster.kill_node(origin)
        disk.unmount_disk(), disk.mount_disk()
        if "--no-damage" not in ARGUMENTS:
            flip_bit(log_path, log_path.stat().st_size - 2)
        cluster.start_node(origin)
        status, body, _ = cluster.fetch_until_answered("/InRelease", 10)
        error_count = cluster.sum_metrics(origin, "disk_errors")
    assert body != b"old", f"GET /InRelease gave {status} {body[:40]!r}; disk_errors_total is {error_count}"
