"""HTTP-6, DIG-1: `splitkey proxy` resets a client that shuts down its sending direction after the request, as `nc -N` does.

Expected: the response, as from the site. Got: a reset.

--control does not shut it down.
"""

import socket

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.consensus import ConsensusCluster
from regressions.support.programs import start_splitkey_proxy


@pytest.mark.bug("B17")
def test_proxy_resets_half_closed_client():
    with ConsensusCluster() as cluster:
        edge = cluster.edges[0]
        port = start_splitkey_proxy(cluster, f"localhost:{edge['port']}", "--edge", edge["https_address"])
        with socket.create_connection(("127.0.0.1", port), 20) as client:
            client.sendall(b"GET /hello.txt HTTP/1.1\r\nHost: 127.0.0.1\r\nConnection: close\r\n\r\n")
            if not IS_CONTROL:
                client.shutdown(socket.SHUT_WR)
            try:
                response = client.makefile("rb").read()
            except OSError as error:
                response = repr(error).encode()
    assert response.endswith(b"hello\n"), f"the client got {response[:60]!r}"
