"""AVL-3: an image download does not survive its origin if an empty line follows its request.

Trigger: the request ends with an extra CRLF, which RFC 9112, section 2.2, tells servers to ignore. The file has 200 MiB and
is read at 200 kB/s. After 12 s, each of three origins in turn is killed and started.
Expected: the download moves and completes. Got: it has no descriptor, and is cut when its tags run out.

--control sends no extra CRLF.
"""

import contextlib
import http.client
import socket
import threading
import time

import pytest

from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.cluster import KIB, MIB, create_content
from regressions.support.consensus import ConsensusCluster


@pytest.mark.bug("H29")
def test_extra_line_break_prevents_takeover():
    with ConsensusCluster(3, 1) as cluster:
        block = create_content("image", MIB)
        content = block * 200
        cluster.publish_files({"image.iso": content})
        client = cluster.tls_context.wrap_socket(
            socket.create_connection(("127.0.0.1", cluster.edges[0]["port"]), 60), server_hostname="localhost"
        )
        client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 * KIB)
        client.sendall(b"GET /image.iso HTTP/1.1\r\nHost: localhost\r\n\r\n" + (b"" if IS_CONTROL else b"\r\n"))
        response = http.client.HTTPResponse(client)
        response.begin()
        require_condition(response.status == 200, f"the status is {response.status}")

        def kill_origins():
            time.sleep(12)
            log_line("descriptors:", [cluster.sum_metrics(origin, "origin_descriptors") for origin in cluster.origins])
            for origin in cluster.origins:
                cluster.kill_node(origin)
                cluster.start_node(origin)
                cluster.wait_until_ready(origin)
                time.sleep(3)

        thread, body = threading.Thread(target=kill_origins), bytearray()
        thread.start()
        with contextlib.suppress(OSError, http.client.HTTPException):
            while data := response.read1(16 * KIB):
                body += data
                time.sleep(len(data) / 200_000 if thread.is_alive() else 0)
        thread.join()
    assert body == content, f"the client got {len(body)} of {len(content)} bytes"
