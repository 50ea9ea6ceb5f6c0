"""ADM-4: replies to KeyUpdate are outside every window, so a client that reads nothing makes its edge buffer them.

Trigger: a TLS 1.3 client sends 50,000 KeyUpdates that request a reply, each with an empty line, and never reads.
Expected: the connection ends after a few replies. Got: the origin sends every one.
`--control` requests no reply.
"""

import contextlib
import time

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import KIB
from regressions.support.record_client import APPLICATION_DATA, HANDSHAKE, RecordClient

KEY_UPDATE = bytes([24, 0, 0, 1, not IS_CONTROL])


@pytest.mark.bug("X2")
def test_key_update_flood(cluster):
    client = RecordClient(cluster.ca_certificate, cluster.edges[0]["port"])
    with contextlib.suppress(OSError):
        for _ in range(50_000):
            record = client.seal_record(HANDSHAKE, KEY_UPDATE)
            client.update_key()
            client.socket.sendall(record + client.seal_record(APPLICATION_DATA, b"\r\n"))
    time.sleep(5)
    sent_length = cluster.sum_metrics(cluster.origins[0], "origin_sent_bytes_total.*passthrough")
    assert sent_length < 64 * KIB, f"the origin sent {sent_length:.0f} bytes to a client that made no request"
