"""HTTP-6, DIG-1: `splitkey proxy` resets a client that shuts down its sending direction after the request, as `nc -N` does.

Expected: the response, as from the site. Got: a reset.

--control does not shut it down.
"""

import socket

from client_support import start_splitkey_proxy
from consensus_helpers import IS_CONTROL, ConsensusCluster
from harness import report_result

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
report_result(response.endswith(b"hello\n"), f"the client got {response[:60]!r}")
