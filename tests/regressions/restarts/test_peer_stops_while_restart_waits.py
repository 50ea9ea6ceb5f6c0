"""OPS-1, AVL-7, REP-11: `restart` checks the quorum up to 17 s before the origin gives up its vote, and not again.

Trigger: three origins. Clients have connections on which they have sent no request yet, as browsers do, so the restarting
origin waits 15 s. Another origin dies 9 s into that wait.
Expected: the restart is refused or has finished, and the two running origins serve, as in release 0.3.0.
Got: the handover follows 8 s after the peer's death, and every request is refused until the dead origin runs again.
--kill-successor kills the new process instead; the old one must then go on serving.
--control opens no idle connection.
"""

import os
import signal
import socket
import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, log_line
from regressions.support.cluster import start_command
from regressions.support.consensus import ConsensusCluster
from regressions.support.waiting import wait_until


@pytest.mark.bug("H51")
@pytest.mark.bug("H51", "--kill-successor")
def test_peer_stops_while_restart_waits():
    with ConsensusCluster(3, 1) as cluster:
        address = ("127.0.0.1", cluster.edges[0]["port"])
        time.sleep(3)
        _connections = [
            cluster.tls_context.wrap_socket(socket.create_connection(address), server_hostname="localhost")
            for _ in range(0 if IS_CONTROL else 40)
        ]
        _, failing, restarted = sorted(
            cluster.origins, key=lambda origin: cluster.sum_metrics(origin, "open_connections")
        )
        (old_pid,) = cluster.list_pids(restarted)
        restart = start_command(cluster, "restart", "--timeout", "30s", config=restarted["config"])
        time.sleep(9)
        should_kill_successor = "--kill-successor" in ARGUMENTS and not IS_CONTROL
        if should_kill_successor:
            for pid in set(cluster.list_pids(restarted)) - {old_pid}:
                os.kill(pid, signal.SIGKILL)
        else:
            cluster.kill_node(failing)
        log_line(f"restart: exit {restart.wait()}: {restart.stdout.read().strip()}")
        status, body, _ = cluster.fetch_until_answered("/hello.txt", 20)
        # The latency is infinite while an origin accepts no connections.
        pattern = f"origin_latency_seconds.*{restarted['name']}"
        is_accepting = wait_until(lambda: cluster.sum_metrics(cluster.edges[0], pattern) < float("inf"), 20)
        has_expected_process = not should_kill_successor or cluster.list_pids(restarted) == [old_pid]
    assert status == 200 and is_accepting and has_expected_process, (
        f"restart exited {restart.returncode}; the origin accepts clients: {is_accepting}, with the expected process: {has_expected_process};"
        f" GET /hello.txt gave {status} {body[:50]!r}"
    )
