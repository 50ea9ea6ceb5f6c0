"""REP-6: origins drop a confirmed publish without showing as diverged, if the survivor once led without committing.

Trigger: three origins. The leader is cut off just before a publish's commit entry. A follower wins the election and
crashes before its first entry leaves it. The old leader reaches the third origin again, and the publish is confirmed.
Those two then fail, the operator runs `recover --accept-data-loss` on the crashed one, and the two return intact.
`publishing.audit_interval` is 1 s instead of 10 min.

Expected: both keep the publish and show as diverged.
Got: both join, and delete the only copies of the file.

--control lets the follower crash before the election.
"""

import os
import signal
import time
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.consensus import ConsensusCluster, set_link
from regressions.support.waiting import wait_until

CONTENT = b"new" * 100_000


@pytest.mark.manual
def test_divergence_missed_after_failed_election():
    with ConsensusCluster(3, 1, origin_settings=["publishing.audit_interval=1s"]) as cluster:

        def get_log_size(origin):
            return Path(origin["data_directory"], "catalog/log").stat().st_size

        def count_copies():
            return sum(
                any(Path(origin["data_directory"], "blobs").glob(f"??/*-{len(CONTENT)}")) for origin in cluster.origins
            )

        proxies = cluster.route_through_proxies()
        cluster.restart_origins()
        cluster.publish_files({"file": b"old"})
        time.sleep(2)
        leader = cluster.find_leader()
        followers = [origin for origin in cluster.origins if origin is not leader]

        # With the edge paused, --prefetch separates the upload from the commit.
        cluster.signal_node(cluster.edges[0], signal.SIGSTOP)
        publish = cluster.start_publish(
            {"file": CONTENT}, "--prefetch", "--prefetch-timeout", "2s", config=cluster.create_admin_config([leader])
        )
        time.sleep(0.7)
        for proxy in proxies.values():
            proxy.delay = 0.03
        sizes = {origin["name"]: get_log_size(origin) for origin in cluster.origins}

        def find_grown_log(origins):
            return wait_until(
                lambda: next((origin for origin in origins if get_log_size(origin) > sizes[origin["name"]]), None),
                5,
                0.001,
            )

        edge_pid = cluster.list_pids(cluster.edges[0])[0]
        os.kill(edge_pid, signal.SIGCONT)
        require_condition(find_grown_log([leader]), "the leader wrote no commit")
        for follower in followers:
            set_link(proxies, leader, follower, False)
        survivor = followers[0] if IS_CONTROL else find_grown_log(followers)
        set_link(proxies, *followers, False)
        third = next(origin for origin in followers if origin is not survivor)
        time.sleep(0.2)
        cluster.kill_node(survivor)
        require_condition(get_log_size(third) == sizes[third["name"]], "an entry reached the third origin")

        # After 5 s the leader no longer repeats the proposal, and the publisher asks for its outcome instead.
        time.sleep(5.5)
        set_link(proxies, leader, third, True)
        output = publish.communicate()[0].strip()
        log_line(output.splitlines()[-1])
        require_condition(publish.returncode == 0, "the publish was not confirmed")

        for origin in (leader, third):
            cluster.kill_node(origin)
            set_link(proxies, origin, survivor, True)
        cluster.start_node(survivor)
        arguments = ("recover", "--without", f"{leader['name']},{third['name']}", "--accept-data-loss")
        require_condition(wait_until(lambda: cluster.run_command(*arguments).returncode == 0, 15), "recover failed")
        for origin in (leader, third):
            cluster.start_node(origin)
        wait_until(lambda: count_copies() == 0, 15)
        roles = cluster.get_roles()
        assert "diverged" in roles.values() and count_copies() > 0, (
            f"roles {roles}; {count_copies()} copies of the confirmed file remain"
        )
