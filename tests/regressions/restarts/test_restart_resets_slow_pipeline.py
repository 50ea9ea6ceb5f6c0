"""AVL-1: a restart in place cuts a started response of a slow client that pipelines, as apt does.

Trigger: clients read 30 kB/s, keep 10 requests for 60 kB files outstanding, and send the next after each
response. The operator runs `splitkey restart` for the edge (or, with `--origin`, for the origin).
Expected: each response whose head arrives is complete, and the connection then ends in order.
Got: the edge closes its socket 5 s after its last write, while the kernel still holds unsent responses.
The client's next request, sent before it can know of the close, causes a reset inside a body.
`--control` omits the restart.
"""

import socket
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, log_line, require_condition
from regressions.support.cluster import KIB, Cluster, create_content

BYTES_PER_SECOND, PIPELINE_DEPTH, RESPONSE_COUNT, CLIENT_COUNT = 30_000, 10, 20, 6
REQUEST = b"GET /package.deb HTTP/1.1\r\nHost: localhost\r\nUser-Agent: Debian APT-HTTP/1.3 (2.6.1)\r\n\r\n"


@pytest.mark.bug("H14")
def test_restart_resets_slow_pipeline():
    CONTENT = create_content("package", 60_000)

    def run_pipeline(cluster):
        """Returns a description of the cut response, or None."""
        tcp_socket = socket.socket()
        # With these options, the unread bytes wait at the sender, as they do behind a slow link.
        tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32 * KIB)
        tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1460)
        tcp_socket.settimeout(30)
        tcp_socket.connect(("127.0.0.1", cluster.edges[0]["port"]))
        with (
            cluster.tls_context.wrap_socket(tcp_socket, server_hostname="localhost") as client,
            client.makefile("rb") as stream,
        ):
            client.sendall(REQUEST * PIPELINE_DEPTH)
            for index in range(RESPONSE_COUNT):
                head = body = b""
                try:
                    while (line := stream.readline()).strip():
                        head += line
                    while len(body) < len(CONTENT) and (data := stream.read1(min(3000, len(CONTENT) - len(body)))):
                        body += data
                        time.sleep(len(data) / BYTES_PER_SECOND)
                except OSError as error:
                    log_line(f"response {index}: {error!r}")
                if head.startswith(b"HTTP/1.1 200") and body != CONTENT:
                    return f"response {index} ends after {len(body)} of {len(CONTENT)} bytes"
                if not head.startswith(b"HTTP/1.1 200") or b"connection: close" in head.lower():
                    return None
                try:
                    if index + PIPELINE_DEPTH < RESPONSE_COUNT:
                        client.sendall(REQUEST)
                except OSError:
                    pass

    with Cluster() as cluster, ThreadPoolExecutor(CLIENT_COUNT) as executor:
        cluster.publish_files({"/package.deb": CONTENT})
        futures = [executor.submit(run_pipeline, cluster) for _ in range(CLIENT_COUNT)]
        time.sleep(3)
        if not IS_CONTROL:
            result = cluster.restart_node((cluster.origins if "--origin" in ARGUMENTS else cluster.edges)[0])
            require_condition(result.returncode == 0, result.output)
        errors = [error for future in futures if (error := future.result())]
    assert not errors, f"{len(errors)} of {CLIENT_COUNT} pipelines were cut inside a body {sorted(set(errors))}"
