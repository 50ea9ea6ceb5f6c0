"""P5, ADM-7: through `splitkey proxy`, origins send over 5% of the bytes of a cached 16 kB file on open connections.

Trigger: a client pipelines its requests through the proxy, ten deep like apt.
Expected: under 5%, since responses average over 8 kB. Got: about 8%. A manifest's response takes 830 bytes,
and the proxy sends a HEAD for almost every pipelined response, whose answer takes another 420.
With --control, the same client connects to the edge.
"""

import socket

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import Cluster, create_content
from regressions.support.programs import start_splitkey_proxy
from regressions.support.traffic import UplinkMeter

FILE_SIZE, PIPELINE_DEPTH, REQUEST_COUNT = 16_000, 10, 3000
REQUEST = b"GET /package HTTP/1.1\r\nHost: localhost\r\n\r\n"


@pytest.mark.bug("B59", xfail=True)
def test_proxy_exceeds_origin_share():
    with Cluster() as cluster:
        content, edge = create_content(1, FILE_SIZE), cluster.edges[0]
        cluster.publish_files({"package": content})
        port = (
            edge["port"] if IS_CONTROL else start_splitkey_proxy(cluster, "--edge", edge["https_address"], "localhost")
        )
        connection = socket.create_connection(("127.0.0.1", port), 30)
        if IS_CONTROL:
            connection = cluster.tls_context.wrap_socket(connection, server_hostname="localhost")
        stream = connection.makefile("rb")

        def fetch_copies(count):
            connection.sendall(REQUEST * PIPELINE_DEPTH)
            for index in range(count):
                head = list(iter(lambda: stream.readline().strip(), b""))
                require_condition(stream.read(FILE_SIZE) == content, f"wrong body after {head}")
                if index + PIPELINE_DEPTH < count:
                    connection.sendall(REQUEST)

        fetch_copies(100)
        counter = UplinkMeter(cluster.origins[0])
        initial_byte_count = counter.get_sent_bytes()
        fetch_copies(REQUEST_COUNT)
        share = (counter.get_sent_bytes() - initial_byte_count) / (FILE_SIZE * REQUEST_COUNT)
    assert share < 0.05, f"the origin sent {share:.1%} of the bytes delivered"
