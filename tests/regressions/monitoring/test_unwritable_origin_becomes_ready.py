"""REP-7, AVL-1: an origin whose disk stores no log entry does not regain its vote and report ready.

Trigger: one origin of three is stopped, misses a snapshot, and starts with a full disk. Publishes continue until the leader
sends it a snapshot that has its admission, which it installs only in memory. If it then reports ready, the script does what
that permits: it stops the next origin.
Expected: it stays unready, or publishes confirm with its vote. --control leaves its disk writable. Needs root.
"""

import time

import pytest

from regressions.support.case import IS_CONTROL, log_line
from regressions.support.cluster import MIB
from regressions.support.consensus import ConsensusCluster
from regressions.support.disks import use_loop_disks
from regressions.support.waiting import wait_until


@pytest.mark.bug("H49")
def test_unwritable_origin_becomes_ready():
    def force_snapshot(version):
        cluster.publish_files({f"{index:0200}": b"%d" % (version % 2) for index in range(6000)}, "--prefix", "/bulk")
        for index in range(12):
            cluster.publish_files({f"copy-{version}-{index}": b"hello\n"})

    with ConsensusCluster(3, 1) as cluster, use_loop_disks(cluster, cluster.origins[:1], 200 * MIB) as [disk]:
        origin = cluster.origins[0]
        cluster.kill_node(origin)
        for version in range(3):
            force_snapshot(version)
        if not IS_CONTROL:
            disk.fill_disk()
        cluster.start_node(origin)
        for version in range(3, 13):
            if wait_until(lambda: cluster.is_ready(origin), 3):
                break
            force_snapshot(version)
        else:
            print(f"{origin['name']} stays unready")
            return
        log_line(cluster.get_roles(), {path.name: path.stat().st_size for path in (disk.path / "catalog").iterdir()})
        cluster.stop_node(cluster.origins[1])
        exit_code = cluster.run_command("remove", "/copy-0-0", "--timeout", "5s").returncode
        time.sleep(2)
        status = cluster.fetch_path("/hello.txt")[0]
        assert (exit_code, status) == (0, 200), (
            f"{origin['name']} was ready; with the next origin stopped, `remove` exited {exit_code} and a request got {status}"
        )
