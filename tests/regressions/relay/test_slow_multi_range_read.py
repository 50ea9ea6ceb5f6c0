"""K27 (AVL-2, DIG-9): a slow multi-range read through `splitkey proxy` is cut by a publish, with healthy nodes.

Trigger: a request for two distant ranges, whose first takes longer than a token's 60 s; the file is replaced meanwhile.
Expected: the whole response, of the first version. Got: a reset where the second range starts.

`--control` leaves out the publish.
"""

import socket
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import KIB, MIB, create_content
from regressions.support.programs import start_splitkey_proxy

SLOW_DURATION = 66


@pytest.mark.bug("H19")
def test_slow_multi_range_read(cluster):
    edge, content = cluster.edges[0], create_content(1, 48 * MIB)
    cluster.publish_files({"image.iso": content})
    port = start_splitkey_proxy(cluster, f"https://localhost:{edge['port']}", "--edge", edge["https_address"])
    with (
        socket.create_connection(("127.0.0.1", port), timeout=60) as connection,
        connection.makefile("rb") as stream,
    ):
        connection.sendall(
            f"GET /image.iso HTTP/1.1\r\nHost: localhost\r\nRange: bytes=0-{40 * MIB - 1},{47 * MIB}-\r\n\r\n".encode()
        )
        require_condition(b" 206 " in stream.readline(), "the status is not 206")
        length = int(
            dict(line.lower().split(b": ", 1) for line in iter(lambda: stream.readline().strip(), b""))[
                b"content-length"
            ]
        )
        if not IS_CONTROL:
            cluster.publish_files({"image.iso": create_content(2, 48 * MIB)})
        body, end_time, cause = bytearray(), time.monotonic() + SLOW_DURATION, "no error"
        try:
            while len(body) < length and (chunk := stream.read1(16 * KIB)):
                body += chunk
                time.sleep(0.1 if time.monotonic() < end_time else 0)
        except OSError as error:
            cause = type(error).__name__
    print((cluster.directory / "proxy.log").read_text().splitlines()[-1])
    assert len(body) == length and content[: 40 * MIB] in body and content[47 * MIB :] in body, (
        f"received {len(body)} of {length} bytes ({cause})"
    )
