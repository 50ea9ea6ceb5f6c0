"""PUB-1, REP-3: with slow `fsync` on the followers, an election confirms a publish that only the leader has synced.

This is consensus/test_election_acknowledges_unsynced_commit.py with a slow disk and a power loss in place of refused writes.
Trigger: three origins on ext4. Both followers' `fdatasync` of the log takes 30 s (strace) when a commit arrives. Requests from and to the
leader are delayed by 1 s. All origins then lose power, and the old leader returns with an empty disk.
Expected: no exit 0 before a follower's sync, or else the new file. Got: exit 0, and afterwards the old file.

--control leaves out the delay. Needs root.
"""

import os
import signal
import subprocess
import time
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB
from regressions.support.consensus import ConsensusCluster
from regressions.support.disks import use_loop_disks
from regressions.support.waiting import wait_until


@pytest.mark.manual
def test_election_with_slow_fsync_loses_publish():
    with ConsensusCluster(3, 1) as cluster, use_loop_disks(cluster, cluster.origins, 64 * MIB) as disks:
        proxies = cluster.route_through_proxies()
        cluster.restart_origins()
        cluster.publish_files({"file": b"old"})
        time.sleep(2)
        leader = cluster.find_leader()
        log_path = Path(leader["data_directory"], "catalog/log")
        # With the edge paused, --prefetch separates the upload from the commit by 3 s.
        cluster.signal_node(cluster.edges[0], signal.SIGSTOP)
        publish = cluster.start_publish(
            {"file": b"new" * 100_000},
            "--prefetch",
            "--prefetch-timeout",
            "3s",
            config=cluster.create_admin_config([leader]),
        )
        time.sleep(1.5)
        log_size = log_path.stat().st_size
        tracers = [
            subprocess.Popen(
                [
                    "strace",
                    "-f",
                    "-qq",
                    "-o",
                    os.devnull,
                    "-e",
                    "trace=fdatasync",
                    "-e",
                    "inject=fdatasync:delay_enter=30s",
                    "-p",
                    str(cluster.list_pids(origin)[0]),
                ]
            )
            for origin in cluster.origins
            if origin is not leader
        ]
        cluster.children += tracers
        require_condition(wait_until(lambda: log_path.stat().st_size > log_size, 10), "no commit followed")
        cluster.signal_node(cluster.edges[0], signal.SIGCONT)
        time.sleep(3.5)
        require_condition(publish.poll() is None, "the publish ended before the trigger")
        leader_proxies = [] if IS_CONTROL else [proxy for names, proxy in proxies.items() if leader["name"] in names]
        for proxy in leader_proxies:
            proxy.is_sending.clear()
        time.sleep(1)
        for proxy in leader_proxies:
            proxy.is_sending.set()
        wait_until(lambda: publish.poll() is not None, 5)
        publish.kill()
        for origin, disk in zip(cluster.origins, disks):
            disk.drop_unsynced_writes()
            cluster.signal_node(origin, signal.SIGKILL)
        for tracer in tracers:
            tracer.kill()
        for origin, disk in zip(cluster.origins, disks):
            cluster.kill_node(origin)
            disk.unmount_disk()
            if origin is not leader:
                disk.mount_disk()
        cluster.restart_origins()
        status, body, _ = cluster.fetch_until_answered("/file", 20)
    assert publish.wait() != 0 or body != b"old", (
        f"publish exited {publish.returncode}; after the power loss GET /file gave {status} {body[:3]!r}"
    )
