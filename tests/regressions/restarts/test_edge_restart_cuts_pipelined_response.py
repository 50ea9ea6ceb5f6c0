"""AVL-1: a restart in place loses no download; the old process finishes its responses.

Trigger: `splitkey restart` of the edge while a client reads at 32 kB/s and, like apt, keeps 10 requests for 60 kB files
outstanding. `--control` leaves the restart out.
Expected: the connection ends between two responses.
Got: the edge closes its socket 5 s after its last write, with responses still in the send buffer. The client's next request makes
the kernel reset the connection and discard them, which cuts a body.
"""

import contextlib
import socket
import threading
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import KIB, Cluster, create_content

PIPELINE_DEPTH, BYTES_PER_SECOND = 10, 32_000


@pytest.mark.manual
def test_edge_restart_cuts_pipelined_response():
    contents = [create_content(index, 60_000) for index in range(22)]

    def download_files(cluster):
        """Returns the description of a cut response, or None."""
        client_socket = socket.socket()
        # Without this limit, the loopback interface would hide the slow link.
        client_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16 * KIB)
        client_socket.settimeout(60)
        client_socket.connect(("127.0.0.1", cluster.edges[0]["port"]))
        with (
            cluster.tls_context.wrap_socket(client_socket, server_hostname="localhost") as connection,
            connection.makefile("rb") as stream,
        ):

            def send_request(index):
                if index < len(contents):
                    with contextlib.suppress(OSError):
                        connection.sendall(f"GET /package-{index} HTTP/1.1\r\nHost: localhost\r\n\r\n".encode())

            for index in range(PIPELINE_DEPTH - 1):
                send_request(index)
            for index, content in enumerate(contents):
                body, ending = b"", "end of stream"
                try:
                    status_line = stream.readline()
                    if not status_line:
                        return None
                    require_condition(b" 200 " in status_line, status_line)
                    while stream.readline().strip():
                        pass
                    send_request(index + PIPELINE_DEPTH - 1)
                    while len(body) < len(content) and (data := stream.read1(min(4 * KIB, len(content) - len(body)))):
                        body += data
                        time.sleep(len(data) / BYTES_PER_SECOND)
                except OSError as error:
                    ending = type(error).__name__
                if body != content:
                    return f"response {index} was cut after {len(body)} of {len(content)} bytes ({ending})"

    with Cluster() as cluster:
        cluster.publish_files({f"package-{index}": content for index, content in enumerate(contents)})
        restart_results = []
        timer = threading.Timer(1, lambda: IS_CONTROL or restart_results.append(cluster.restart_node(cluster.edges[0])))
        timer.start()
        failure = download_files(cluster)
        timer.join()
        require_condition(all(result.returncode == 0 for result in restart_results), "the restart failed")
    assert not failure, failure or "no response was cut"
