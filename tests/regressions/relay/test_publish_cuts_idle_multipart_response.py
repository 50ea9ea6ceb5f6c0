"""AVL-2: with healthy nodes, a publish cuts a multipart response of `splitkey proxy`. Takes 150 s.

Trigger: the client requests two ranges and reads steadily at 8 kB/s, and the file is replaced after the head.
The first range fits into the buffers, so the edge sees an idle connection and closes it after 120 s. The token has
expired for a new connection, and the resumption finds another version.
Expected: both ranges. Got: a reset after the first. --control publishes nothing; --split connects to the edge.
With --restart (AVL-1), a restart in place closes the idle connection, and the token's 60 s are enough.
With --late-restart, there are three ranges, and the restart comes when the token has expired and one is not yet requested.
"""

import contextlib
import http.client
import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import MIB, Cluster, create_content
from regressions.support.programs import start_splitkey_proxy

IS_RESTART, IS_LATE_RESTART = "--restart" in ARGUMENTS, "--late-restart" in ARGUMENTS
BYTES_PER_SECOND, SLOW_DURATION_SECONDS = 8000, 70 if IS_RESTART or IS_LATE_RESTART else 140


@pytest.mark.bug("H135")
@pytest.mark.bug("H1382", "--late-restart", xfail=True, strict=False)
def test_publish_cuts_idle_multipart_response():
    RANGES = [(0, 2 * MIB), (4 * MIB, 5 * MIB)] + [(3 * MIB, 3 * MIB + 1000)] * IS_LATE_RESTART

    with Cluster() as cluster:
        content = create_content(1, 6 * MIB)
        cluster.publish_files({"image": content})
        edge = cluster.edges[0]
        if "--split" in ARGUMENTS:
            connection = http.client.HTTPSConnection("localhost", edge["port"], context=cluster.tls_context, timeout=60)
        else:
            port = start_splitkey_proxy(cluster, "--edge", edge["https_address"], "localhost")
            connection = http.client.HTTPConnection("127.0.0.1", port, timeout=60)
        range_header = "bytes=" + ",".join(f"{start}-{end - 1}" for start, end in RANGES)
        connection.request("GET", "/image", headers={"Range": range_header, "User-Agent": "range-reader"})
        response = connection.getresponse()
        require_condition(response.status == 206, f"expected status 206, got {response.status}")
        if not IS_CONTROL:
            cluster.publish_files({"image": b"new"})
        if IS_RESTART:
            result = cluster.restart_node(edge)
            require_condition(result.returncode == 0, result.output)
        received = bytearray()
        with contextlib.suppress(ConnectionResetError):
            for _ in range(SLOW_DURATION_SECONDS):
                received += response.read(BYTES_PER_SECOND)
                time.sleep(1)
            if IS_LATE_RESTART:
                result = cluster.restart_node(edge)
                require_condition(result.returncode == 0, result.output)
                time.sleep(5)
            while chunk := response.read1(MIB):
                received += chunk
    range_count = sum(content[start:end] in received for start, end in RANGES)
    assert range_count == len(RANGES), f"received {range_count} of {len(RANGES)} ranges in {len(received)} bytes"
