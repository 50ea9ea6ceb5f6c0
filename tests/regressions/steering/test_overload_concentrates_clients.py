"""DNS-4: after a stall of an overloaded origin, DNS sends all clients to a few of twelve healthy edges.

Trigger: clients exceed `admission.handshakes_per_second` (here 10) about 20 times over, so that probes are reset at random.
The origin is paused for 6 s, so that each edge has a probe timeout. The effect is random, so this is done three times.
Expected: "Origin overload does not concentrate clients on a few edges".
Got: the timeout clears each edge's `is_refusing`, which only two passed probes in a row restore. Until then DNS names
just the few edges that have passed two.
With --control, the origin is not paused.
"""

import contextlib
import os
import random
import signal
import socket
import threading
import time

import pytest

from regressions.support.case import IS_CONTROL, log_line
from regressions.support.cluster import Cluster
from regressions.support.steering import DnsServer, assign_edge_addresses

EDGE_COUNT, SAMPLE_COUNT = 12, 90


@pytest.mark.bug("H23")
def test_overload_concentrates_clients():
    with Cluster(
        edge_count=EDGE_COUNT, origin_settings=["admission.handshakes_per_second=10"], edge_settings=["relay.workers=1"]
    ) as cluster:
        assign_edge_addresses(cluster)
        server = DnsServer(cluster).start_server()
        time.sleep(15)
        stop_signal = threading.Event()

        def send_requests():
            while not stop_signal.wait(0.1):
                edge, source_address = random.choice(cluster.edges), (f"127.0.0.{random.randrange(1, 250)}", 0)
                with (
                    contextlib.suppress(OSError),
                    socket.create_connection((edge["ip"], edge["port"]), 10, source_address) as connection,
                    cluster.tls_context.wrap_socket(connection, server_hostname="localhost") as stream,
                ):
                    stream.sendall(b"GET /hello.txt HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n")
                    stream.recv(1000)

        for _ in range(20):
            threading.Thread(target=send_requests, daemon=True).start()
        time.sleep(10)
        counts, pid = [], cluster.list_pids(cluster.origins[0])[0]
        for index in range(SAMPLE_COUNT):
            if index % 30 == 0 and not IS_CONTROL:
                os.kill(pid, signal.SIGSTOP)
                time.sleep(6)
                os.kill(pid, signal.SIGCONT)
            time.sleep(1)
            counts.append(sum(edge["in_dns"] for edge in server.list_edges()))
        stop_signal.set()
        log_line("edges in DNS, by second:", counts)
    seconds = sum(count <= EDGE_COUNT // 4 for count in counts)
    assert seconds < 5, (
        f"at most {EDGE_COUNT // 4} of {EDGE_COUNT} healthy edges were in DNS for {seconds} of {SAMPLE_COUNT} s"
    )
