"""AVL-1: a restart in place loses no download.

Trigger: a client on a 30 kB/s link keeps 10 requests for 50 kB files in its pipeline, as apt does, and its edge
(with --origin, its origin) is restarted in place.
Expected: each response that has started arrives whole, and the connection ends between two responses.
Got: the edge closes the socket 5 s after its last write(2), while the kernel still holds unsent responses. The client's
next request then causes a reset, which discards them in the middle of a body.
"""

import contextlib
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import create_content
from regressions.support.fault_cluster import FaultCluster

BYTES_PER_SECOND, PIPELINE_DEPTH, RESPONSE_COUNT, CLIENT_COUNT = 30_000, 10, 20, 4
REQUEST = b"GET /package HTTP/1.1\r\nHost: localhost\r\n\r\n"


@pytest.mark.manual
def test_restart_resets_slow_pipelining_clients():
    CONTENT = create_content("package", 50_000)

    def run_client(cluster):
        """Returns a description of the response that was cut, if any."""
        tcp_socket = socket.socket()
        # With a small window, unread data waits at the sender, as it does on a slow link.
        tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32768)
        tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1448)
        tcp_socket.settimeout(30)
        tcp_socket.connect(("127.0.0.1", cluster.edges[0]["port"]))
        with (
            cluster.tls_context.wrap_socket(tcp_socket, server_hostname="localhost") as stream,
            stream.makefile("rb") as reader,
        ):
            stream.sendall(REQUEST * PIPELINE_DEPTH)
            for index in range(RESPONSE_COUNT):
                head, body = b"", b""
                with contextlib.suppress(OSError):
                    while (line := reader.readline()).strip():
                        head += line
                    while head and (data := reader.read1(min(4096, len(CONTENT) - len(body)))):
                        body += data
                        time.sleep(len(data) / BYTES_PER_SECOND)
                if head and body != CONTENT:
                    return f"response {index} ended after {len(body)} of {len(CONTENT)} bytes"
                if not head or b"Connection: close" in head:
                    return None
                with contextlib.suppress(OSError):
                    stream.sendall(REQUEST)

    with FaultCluster() as cluster, ThreadPoolExecutor(CLIENT_COUNT) as pool:
        cluster.publish_files({"/package": CONTENT})
        outcomes = pool.map(run_client, [cluster] * CLIENT_COUNT)
        time.sleep(2)
        if not IS_CONTROL:
            result = cluster.restart_node((cluster.origins if "--origin" in ARGUMENTS else cluster.edges)[0])
            require_condition(result.returncode == 0, result.output)
        cuts = list(filter(None, outcomes))
    assert not cuts, f"{len(cuts)} of {CLIENT_COUNT} clients had a response cut: {cuts}"
