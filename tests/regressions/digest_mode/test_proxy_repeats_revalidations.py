"""P5: through `splitkey proxy`, origins send over 5% of pipelined files of 30 kB, although the stated limit is about 17 kB.

Trigger: a client pipelines 32 requests, as the manual advises for apt, and reads 1 MB/s. Each response then takes longer
than the 25 ms for which a revalidation counts, so the proxy sends two `HEAD` requests for each file.
Expected, as in release 0.5.0: under 5%. In the control, the client reads as fast as it can.
"""

import socket
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import create_content
from regressions.support.programs import start_splitkey_proxy
from regressions.support.traffic import UplinkMeter

FILE_SIZE, PIPELINE_DEPTH, REQUEST_COUNT, BYTES_PER_SECOND = 30_000, 32, 400, 1_000_000
REQUEST = b"GET /package HTTP/1.1\r\nHost: localhost\r\n\r\n"


@pytest.mark.bug("B1321")
def test_proxy_repeats_revalidations(deployed_cluster):
    cluster, content = deployed_cluster, create_content(1, FILE_SIZE)
    cluster.publish_files({"package": content})
    port = start_splitkey_proxy(cluster, "--edge", cluster.edges[0]["https_address"], "localhost")
    connection = socket.create_connection(("127.0.0.1", port), 30)
    stream = connection.makefile("rb")

    def fetch_copies(count):
        connection.sendall(REQUEST * PIPELINE_DEPTH)
        for index in range(count):
            head = list(iter(lambda: stream.readline().strip(), b""))
            require_condition(stream.read(FILE_SIZE) == content, f"wrong body after {head}")
            if not IS_CONTROL:
                time.sleep(FILE_SIZE / BYTES_PER_SECOND)
            if index + PIPELINE_DEPTH < count:
                connection.sendall(REQUEST)

    fetch_copies(100)
    meter = UplinkMeter(cluster.origins[0])
    initial_byte_count = meter.get_sent_bytes()
    fetch_copies(REQUEST_COUNT)
    share = (meter.get_sent_bytes() - initial_byte_count) / (FILE_SIZE * REQUEST_COUNT)
    print(f"the origin's share is {share:.1%}")
    assert share < 0.05, f"the origin sent {share:.1%} of the bytes delivered"
