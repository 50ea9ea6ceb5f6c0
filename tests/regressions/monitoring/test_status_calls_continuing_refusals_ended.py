"""OPS-4: `status` says that an edge's refusals have ended, and that clients can download, while it refuses every client.

Trigger: idle connections fill edge-0, which refuses one client every 2 s, while edge-1 serves over 100 times as many
requests, as the rest of any fleet of over 100 edges does.
Expected, as in release 0.3.0: `refuses_connections` is `degraded`.
Got: a warning. The edge's refusals of the last 10 s are compared with the requests of the whole site.
With --control, edge-1 gets no requests.
"""

import asyncio
import socket
import threading
import time

import pytest

from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.cluster import Cluster
from regressions.support.commands import get_cluster_status
from regressions.support.http_client import fetch_paths
from regressions.support.programs import run_curl

LIMIT = 20


@pytest.mark.bug("B35")
def test_status_calls_continuing_refusals_ended():
    with Cluster(edge_count=2, edge_settings=[f"relay.max_connections={LIMIT}"]) as cluster:
        full_edge, other_edge = cluster.edges
        stop_signal = threading.Event()

        def send_requests():
            files = {"/hello.txt": b"hello\n"}
            while not stop_signal.wait(0.2):
                asyncio.run(fetch_paths(cluster, other_edge, files, [*files] * 100, connection_count=1, depth=50))

        idle_connections = [
            cluster.tls_context.wrap_socket(
                socket.create_connection(("127.0.0.1", full_edge["port"]), 30), server_hostname="localhost"
            )
            for _ in range(LIMIT)
        ]
        if not IS_CONTROL:
            threading.Thread(target=send_requests, daemon=True).start()
        for _ in range(6):
            time.sleep(2)
            for connection in idle_connections:
                connection.sendall(b"HEAD /hello.txt HTTP/1.1\r\nHost: localhost\r\n\r\n")
                connection.recv(4096)
            require_condition(run_curl(cluster, full_edge) != (0, "200"), "edge-0 serves a new client")
        status = get_cluster_status(cluster)
        log_line(cluster.run_command("status").stdout.splitlines()[:6])
        require_condition(run_curl(cluster, full_edge) != (0, "200"), "edge-0 serves a new client")
        stop_signal.set()
    problems = [(entry["severity"], entry["message"]) for entry in status["problems"] if entry["subject"] == "edge-0"]
    assert status["severity"] == "degraded", f"the severity is {status['severity']}; edge-0 has {problems}"
