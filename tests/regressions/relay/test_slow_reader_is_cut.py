"""HTTP-10: the edge ends a response after 60 s only "for a client that reads nothing".

Trigger: a client reads the start of a file at full speed, and then 3 kB/s without a pause. The edge's socket sends it new bytes about every 30 s.
Expected: the download continues. Got: a reset 60 s after it slows down. With --control, it slows down to 8 kB/s.
"""

import os
import socket
import ssl
import sys
import threading
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import KIB, MIB, Cluster


@pytest.mark.bug("H15")
def test_slow_reader_is_cut():
    DURATION, content, outcomes = 130, os.urandom(8 * MIB), {}

    def read_slowly(bytes_per_second):
        client_socket, input_buffer, output_buffer = socket.socket(), ssl.MemoryBIO(), ssl.MemoryBIO()
        client_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 48 * KIB)
        client_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1460)
        client_socket.settimeout(30)
        client_socket.connect(("127.0.0.1", cluster.edges[0]["port"]))
        session = cluster.tls_context.wrap_bio(input_buffer, output_buffer, server_hostname="localhost")
        while True:
            try:
                session.do_handshake()
                break
            except ssl.SSLWantReadError:
                client_socket.sendall(output_buffer.read())
                require_condition(
                    input_buffer.write(client_socket.recv(64 * KIB)),
                    "expected input_buffer.write(client_socket.recv(64 * KIB))",
                )
        session.write(b"GET /package.deb HTTP/1.1\r\nHost: localhost\r\n\r\n")
        client_socket.sendall(output_buffer.read())
        for _ in range(4 * MIB // KIB):
            client_socket.recv(KIB)
        start_time, length, max_gap = time.monotonic(), 0, 0
        try:
            while time.monotonic() < start_time + DURATION:
                if not (data := client_socket.recv(bytes_per_second // 10)):
                    raise ConnectionAbortedError
                length += len(data)
                info = client_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 56)
                max_gap = max(max_gap, int.from_bytes(info[52:], sys.byteorder) / 1000)  # tcpi_last_data_recv
                time.sleep(len(data) / bytes_per_second)
            outcomes[bytes_per_second] = "running"
        except OSError as error:
            outcomes[bytes_per_second] = (
                f"{type(error).__name__} after {time.monotonic() - start_time:.0f} s and {length} bytes (TCP segments at most {max_gap:.0f} s apart)"
            )

    with Cluster() as cluster:
        cluster.publish_files({"package.deb": content})
        threads = [
            threading.Thread(target=read_slowly, args=(rate,))
            for rate in ((8000,) if IS_CONTROL else (2800, 3000, 3200))
        ]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        closes = cluster.get_metrics(cluster.edges[0], "edge_closed_connections")
    assert set(outcomes.values()) == {"running"}, f"by bytes per second: {outcomes}; {closes}"
