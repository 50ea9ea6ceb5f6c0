"""HTTP-6: `splitkey proxy` answers 400 for a target that the site serves, depending on what precedes its request line.

Trigger: a raw `<` in a target after an empty line or, with --content-length, after a request with `Content-Length: 0`.
Expected: 200, as from the site. The control has neither before the request line.
"""

import re
import socket

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL
from regressions.support.programs import start_splitkey_proxy


@pytest.mark.bug("B1483", xfail=True)
@pytest.mark.bug("B1483", "--content-length", xfail=True)
def test_proxy_escapes_only_some_request_lines(deployed_cluster):
    cluster, prefix = deployed_cluster, b"\r\n"
    if "--content-length" in ARGUMENTS:
        prefix = b"GET /hello.txt HTTP/1.1\r\nHost: localhost\r\nContent-Length: 0\r\n\r\n"
    cluster.publish_files({"Vec<T>.html": b"text"})
    port = start_splitkey_proxy(cluster, "--edge", cluster.edges[0]["https_address"], "localhost")
    request = b"GET /Vec<T>.html HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n"
    with socket.create_connection(("127.0.0.1", port), 60) as stream:
        stream.sendall(request if IS_CONTROL else prefix + request)
        statuses = re.findall(rb"HTTP/1.1 (\d+)", stream.makefile("rb").read())
    assert set(statuses) == {b"200"}
