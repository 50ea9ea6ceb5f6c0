"""AVL-2, DIG-5: a publish cuts a response of `splitkey proxy` that waited in a pipeline for over 120 s.

Trigger: each client pipelines two large files and reads steadily at 256 KiB/s. The second file is replaced
after its response's head has arrived. No node fails.
Expected: the whole second response. Got: a reset. The proxy had opened its content connection at the start and
did not read it, so the edge ended it after 120 s. The proxy sends what it had buffered, and then cannot resume.
With --control, the first file takes only 20 s.
"""

import contextlib
import socket
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import KIB, MIB, create_content
from regressions.support.programs import start_splitkey_proxy

BYTES_PER_SECOND, FIRST_DURATION = 256 * KIB, 20 if IS_CONTROL else 150
# A response with little buffered data resumes before the publish.
CONNECTION_COUNT = 12
REQUESTS = b"".join(b"GET /%s HTTP/1.1\r\nHost: localhost\r\n\r\n" % name for name in (b"first", b"second"))


def read_heads(streams):
    for stream in streams:
        lines = list(iter(lambda stream=stream: stream.readline().strip(), b""))
        require_condition(lines[:1] == [b"HTTP/1.1 200 OK"], f"the head is {lines}")


@pytest.mark.bug("H110")
def test_publish_cuts_waiting_proxy_response(cluster):
    content = create_content(1, 40 * MIB)
    cluster.publish_files({"first": create_content(2, BYTES_PER_SECOND * FIRST_DURATION), "second": content})
    port = start_splitkey_proxy(cluster, "--edge", cluster.edges[0]["https_address"], "localhost")
    streams = []
    for _ in range(CONNECTION_COUNT):
        connection = socket.create_connection(("127.0.0.1", port), 60)
        connection.sendall(REQUESTS)
        streams.append(connection.makefile("rb"))
    read_heads(streams)
    for _ in range(FIRST_DURATION):
        for stream in streams:
            stream.read(BYTES_PER_SECOND)
        time.sleep(1)
    read_heads(streams)
    cluster.publish_files({"second": create_content(3, MIB)})
    complete_count = 0
    for stream in streams:
        with contextlib.suppress(ConnectionResetError):
            complete_count += stream.read(len(content)) == content
    assert complete_count == CONNECTION_COUNT, f"{complete_count} of {CONNECTION_COUNT} responses were complete"
