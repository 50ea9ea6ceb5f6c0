"""ADM-1: incomplete ClientHellos make an origin hold several times `admission.connection_memory`.

Trigger: with a limit of 128 MiB, 4,000 connections each send the first 30 KiB of a ClientHello of 128 KiB.
Expected: the origin grows by less than 1.5 times the limit. Got: OpenSSL's buffers are not charged.
`--control` opens 400 connections.
"""

import contextlib
import socket
import time

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import KIB, Cluster


@pytest.mark.bug("X2")
def test_incomplete_handshakes_exceed_connection_memory():
    LIMIT_MIB = 128
    FRAGMENTS = [b"\1" + (128 * KIB).to_bytes(3, "big"), b"x" * (15 * KIB), b"x" * (15 * KIB)]
    RECORDS = b"".join(b"\x16\3\1" + len(fragment).to_bytes(2, "big") + fragment for fragment in FRAGMENTS)

    with Cluster(
        origin_settings=[f"admission.connection_memory={LIMIT_MIB}MiB", "http.request_timeout=5m"],
        edge_settings=["relay.handshake_timeout=5m"],
    ) as cluster:
        origin, sockets = cluster.origins[0], []
        initial_mib = cluster.get_usage(origin)["anonymous_mib"]
        for _ in range(400 if IS_CONTROL else 4000):
            with contextlib.suppress(ConnectionError):
                sockets.append(socket.create_connection(("127.0.0.1", cluster.edges[0]["port"])))
                sockets[-1].sendall(RECORDS)
            time.sleep(0.001)
        time.sleep(3)
        growth_mib = cluster.get_usage(origin)["anonymous_mib"] - initial_mib
    assert growth_mib < 1.5 * LIMIT_MIB, f"the origin grew by {growth_mib} MiB; the limit is {LIMIT_MIB} MiB"
