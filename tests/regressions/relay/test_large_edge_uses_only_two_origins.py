"""AVL-11, P9: an edge with many cores sends all clients to the first two origins, and resets them once those are full.

`relay.workers` defaults to the number of cores. With 32, each worker links to two origins, and a lightly loaded edge gives all
clients to its first workers, which have the same two. Downloads that need 70% of the site's connections are then refused,
while the other origins have none. In the edge's first minute, a link or two remain from its start. --control has 8 workers.
"""

import socket
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import KIB, MIB, Cluster, create_content
from regressions.support.http_client import fetch_when_available

ORIGIN_COUNT, MAX_CONNECTIONS = 8, 50
DOWNLOAD_COUNT = ORIGIN_COUNT * MAX_CONNECTIONS * 7 // 10
ORIGIN_SETTINGS = ("concentrate_load=true", f"admission.max_connections={MAX_CONNECTIONS}", "workers=2")


def start_download(cluster, index):
    """Returns the socket of a response with status 200, or None after a refusal. Each client has its own network."""
    stream = socket.socket()
    try:
        stream.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16 * KIB)
        stream.settimeout(20)
        stream.bind((f"127.{1 + index // 256}.{index % 256}.1", 0))
        stream.connect(("127.0.0.1", cluster.edges[0]["port"]))
        stream = cluster.tls_context.wrap_socket(stream, server_hostname="localhost")
        stream.sendall(b"GET /package HTTP/1.1\r\nHost: localhost\r\n\r\n")
        if stream.recv(12) == b"HTTP/1.1 200":
            return stream
    except OSError:
        pass
    stream.close()
    return None


@pytest.mark.bug("H623", xfail=True)
def test_large_edge_uses_only_two_origins():
    edge_settings = [f"relay.workers={8 if IS_CONTROL else 32}"]
    with Cluster(ORIGIN_COUNT, origin_settings=ORIGIN_SETTINGS, edge_settings=edge_settings) as cluster:
        cluster.publish_files({"package": create_content("package", 8 * MIB)})
        require_condition(fetch_when_available(cluster, "/package")[0] == 200, "the edge caches the package")
        time.sleep(2)
        streams = []
        for index in range(DOWNLOAD_COUNT):
            streams.append(start_download(cluster, index))
            time.sleep(0.1)
        counts = [int(cluster.sum_metrics(origin, "origin_(open_)?connections$")) for origin in cluster.origins]
        refused_count = streams.count(None)
        print(f"{refused_count} of {DOWNLOAD_COUNT} refused; connections by origin: {counts}")
        assert refused_count <= DOWNLOAD_COUNT // 50, f"connections by origin, of {MAX_CONNECTIONS} each: {counts}"
