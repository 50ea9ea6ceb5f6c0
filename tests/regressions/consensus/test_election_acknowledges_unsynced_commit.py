"""PUB-1, P3, REP-3, REP-12: an election makes followers acknowledge log entries that are not on their disks.

Trigger: three origins with default settings. The disks of both followers refuse writes (RLIMIT_FSIZE, so EFBIG) when a
publish's commit entry arrives, and the publish rightly waits. Requests from and to the leader are then delayed by 1 s
while replies still arrive, so the followers hold an election. (With --pause, the leader instead loses its link to one
follower and pauses for 0.35 s.) Afterwards all origins restart with working disks; only the old leader's is empty.

Expected: the publish does not exit 0 while only the leader has written its commit. If it does, the new file is served.
Got: it exits 0 although neither follower's log has grown. The cluster recovers by itself and serves the old file.

--control leaves out the delay.
"""

import os
import signal
import time
from pathlib import Path

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, log_line, require_condition
from regressions.support.consensus import PipedLogCluster, set_link
from regressions.support.waiting import wait_until

OLD_CONTENT, NEW_CONTENT = b"old", b"new" * 100_000
MAX_ATTEMPT_COUNT = 4


def get_log_sizes(origins):
    return [Path(origin["data_directory"], "catalog/log").stat().st_size for origin in origins]


def run_attempt():
    """Returns a description of the violation, or None."""
    with PipedLogCluster(3, 1) as cluster:
        proxies = cluster.route_through_proxies()
        cluster.restart_origins()
        cluster.publish_files({"file": OLD_CONTENT})
        time.sleep(2)
        leader = cluster.find_leader()
        followers = [origin for origin in cluster.origins if origin is not leader]

        # With the edge paused, --prefetch separates the upload from the commit by 2 s.
        cluster.signal_node(cluster.edges[0], signal.SIGSTOP)
        publish = cluster.start_publish(
            {"file": NEW_CONTENT},
            "--prefetch",
            "--prefetch-timeout",
            "2s",
            config=cluster.create_admin_config([leader]),
        )
        time.sleep(1)
        leader_sizes, follower_sizes = get_log_sizes([leader]), get_log_sizes(followers)
        for follower in followers:
            cluster.set_file_size_limit(follower, 0)
        cluster.signal_node(cluster.edges[0], signal.SIGCONT)
        require_condition(
            wait_until(lambda: get_log_sizes([leader]) > leader_sizes, 10), "the commit did not follow the disk fault"
        )
        time.sleep(3.5)
        require_condition(publish.poll() is None, "the publish ended before the trigger")

        if "--pause" in ARGUMENTS and not IS_CONTROL:
            set_link(proxies, leader, followers[0], False)
            time.sleep(0.6)
            leader_pid = cluster.list_pids(leader)[0]
            os.kill(leader_pid, signal.SIGSTOP)
            time.sleep(0.35)
            os.kill(leader_pid, signal.SIGCONT)
        elif not IS_CONTROL:
            leader_proxies = [proxy for names, proxy in proxies.items() if leader["name"] in names]
            for proxy in leader_proxies:
                proxy.is_sending.clear()
            time.sleep(1)
            for proxy in leader_proxies:
                proxy.is_sending.set()
        wait_until(lambda: publish.poll() is not None, 5)
        publish.kill()
        output = publish.communicate()[0].strip()
        log_line(
            f"publish: exit {publish.returncode} {output!r}; followers' log sizes {follower_sizes} -> {get_log_sizes(followers)}"
        )
        require_condition(get_log_sizes(followers) == follower_sizes, "a follower's log grew despite the disk fault")

        set_link(proxies, leader, followers[0], True)
        cluster.restart_origins(erased_origin=leader)
        status, body, _ = cluster.fetch_until_answered("/file", 20)
        log_line(f"GET /file: {status} {body[:9]!r}; roles {cluster.get_roles()}")
        if publish.returncode == 0:
            return (
                f"publish exited 0 with its commit on 1 of 3 disks; after that disk was replaced, GET /file gave {status} with the "
                + ("new" if body == NEW_CONTENT else "old")
                + " content"
            )


@pytest.mark.manual
def test_election_acknowledges_unsynced_commit():
    for _ in range(1 if IS_CONTROL else MAX_ATTEMPT_COUNT):
        if violation := run_attempt():
            pytest.fail(violation)
    print("no publish was confirmed while its commit was only on the leader's disk")
