"""AVL-1, OPS-3: a restart in place cuts the last response of a slow client that pipelines, as apt does.

Trigger: clients read at 15 kB/s, and keep five requests outstanding. The edge (with --origin, the origin) is restarted in place.
Expected: each response whose head has arrived completes. A close between responses is fine.
Got: the edge closes the socket 5 s after its last write, with data still in the send buffer. The client's next request
makes the kernel reset the connection and discard that data, so a response ends inside its body.
--control leaves out the restart.
"""

import collections
import contextlib
import random
import socket
import threading
import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL
from regressions.support.cluster import KIB, Cluster, create_content
from regressions.support.commands import run_checked

BYTES_PER_SECOND, CLIENT_COUNT, PIPELINE_DEPTH = 15_000, 30, 5


@pytest.mark.manual
def test_restart_cuts_slow_pipelining_client():
    with Cluster() as cluster:
        files = {f"/pool/{size}.deb": create_content(size, size) for size in (30_000, 60_000, 100_000)}
        cluster.publish_files(files)
        outcomes, deadline = collections.Counter(), time.monotonic() + 80

        def read_pipeline(client, stream):
            paths = collections.deque()
            while time.monotonic() < deadline:
                with contextlib.suppress(OSError):
                    while len(paths) < PIPELINE_DEPTH:
                        paths.append(random.choice(list(files)))
                        client.sendall(
                            f"GET {paths[-1]} HTTP/1.1\r\nHost: localhost\r\nUser-Agent: Debian APT-HTTP/1.3\r\n\r\n".encode()
                        )
                head, body, expected = b"", b"", files[paths.popleft()]
                with contextlib.suppress(OSError):
                    while (line := stream.readline()).strip():
                        head += line.lower()
                    while (
                        b" 200 " in head
                        and len(body) < len(expected)
                        and (data := stream.read1(min(8 * KIB, len(expected) - len(body))))
                    ):
                        body += data
                        time.sleep(len(data) / BYTES_PER_SECOND)
                if b" 200 " in head and body != expected:
                    return "cut"
                if b" 200 " not in head or b"connection: close" in head:
                    return "closed between responses"
            return "open"

        def run_client():
            client = socket.socket()
            # Unread data then waits at the edge, as it does behind a slow link.
            client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16 * KIB)
            client.settimeout(60)
            client.connect(("127.0.0.1", cluster.edges[0]["port"]))
            with (
                cluster.tls_context.wrap_socket(client, server_hostname="localhost") as client,
                client.makefile("rb") as stream,
            ):
                outcome = read_pipeline(client, stream)
            outcomes[outcome] += 1

        threads = [threading.Thread(target=run_client, daemon=True) for _ in range(CLIENT_COUNT)]
        for thread in threads:
            thread.start()
        time.sleep(8)
        if not IS_CONTROL:
            run_checked(
                cluster, "restart", config=(cluster.origins if "--origin" in ARGUMENTS else cluster.edges)[0]["config"]
            )
        for thread in threads:
            thread.join()
    assert not outcomes["cut"], f"{outcomes['cut']} of {CLIENT_COUNT} connections ended inside a body: {dict(outcomes)}"
