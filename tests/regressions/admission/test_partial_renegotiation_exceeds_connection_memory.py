"""ADM-1: clients make an origin hold over six times `admission.connection_memory`.

Trigger: with a limit of 128 MiB, a client opens TLS 1.2 `passthrough` connections until one is refused. On each,
it sends the first 128 KiB of a renegotiation ClientHello.
Expected: the origin grows by less than twice the limit.
Got: OpenSSL buffers each message, about 230 KiB per connection, and the origin charges 32 KiB.
`--control` leaves the connections idle.
"""

import contextlib
import time

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import KIB, Cluster
from regressions.support.record_client import HANDSHAKE, RecordClient


@pytest.mark.bug("X2")
def test_partial_renegotiation_exceeds_connection_memory():
    LIMIT_MIB, MAX_CONNECTION_COUNT = 128, 5000
    FRAGMENTS = [] if IS_CONTROL else [b"\1" + (128 * KIB + 256).to_bytes(3, "big")] + [b"x" * (16 * KIB)] * 8

    with Cluster(origin_settings=[f"admission.connection_memory={LIMIT_MIB}MiB"]) as cluster:
        origin, sockets, deadline = cluster.origins[0], [], time.monotonic() + 60
        initial_mib = cluster.get_usage(origin)["anonymous_mib"]
        with contextlib.suppress(OSError):
            while len(sockets) < MAX_CONNECTION_COUNT and time.monotonic() < deadline:
                client = RecordClient(cluster.ca_certificate, cluster.edges[0]["port"], "ECDHE-ECDSA-AES256-SHA384")
                sockets.append(client.socket)
                with contextlib.suppress(OSError):
                    client.socket.sendall(b"".join(client.seal_record(HANDSHAKE, fragment) for fragment in FRAGMENTS))
        time.sleep(1)
        growth_mib, connection_count = (
            cluster.get_usage(origin)["anonymous_mib"] - initial_mib,
            int(cluster.sum_metrics(origin, "origin_open_connections")),
        )
    assert growth_mib < 2 * LIMIT_MIB, (
        f"{connection_count} open connections grew the origin by {growth_mib} MiB; connection_memory is {LIMIT_MIB} MiB"
    )
