"""ADM-1, K19: an origin never exceeds its limit on connection memory ("unread responses and link buffers"), even with hostile edges.

Trigger: 12 edge credentials each open 56 fill connections, request 256 KiB files on them in turn and read nothing.
`admission.connection_memory` is scaled to the fleet: 12/300 of the default 4 GiB.
Expected: the origin's anonymous memory grows by at most that limit. Got: about 1 MiB per connection, several times the limit.
With --control, the connections read their responses.
"""

import contextlib
import os
import time

import blake3
import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import KIB, MIB, Cluster
from regressions.support.fill_client import FillConnection

EDGE_COUNT, CONNECTION_COUNT = 12, 56


@pytest.mark.bug("X12")
def test_unread_fill_exceeds_connection_memory():
    LIMIT_MIB = 4096 * EDGE_COUNT // 300
    content = os.urandom(256 * KIB)
    with Cluster(
        edge_count=EDGE_COUNT,
        origin_settings=[f"admission.connection_memory={LIMIT_MIB}MiB"],
        edge_settings=["relay.workers=1"],
    ) as cluster:
        origin = cluster.origins[0]
        cluster.publish_files({"package.deb": content})
        blob_hash = blake3.blake3(content).digest()
        initial_mib = cluster.get_usage(origin)["anonymous_mib"]
        connections = []
        for edge in cluster.edges * CONNECTION_COUNT:
            with contextlib.suppress(OSError):
                connections.append(FillConnection(edge, origin))
        require_condition(connections, "no fill connection was accepted")
        for _ in range(5):
            for connection in connections:
                with contextlib.suppress(OSError):
                    connection.request_segments(blob_hash, len(content), [0])
                    remaining_length = len(content) * IS_CONTROL
                    while remaining_length > 0:
                        remaining_length -= len(connection.socket.recv(MIB)) or remaining_length
                time.sleep(0.001)
        time.sleep(20)
        growth_mib = cluster.get_usage(origin)["anonymous_mib"] - initial_mib
    assert growth_mib <= LIMIT_MIB, (
        f"{len(connections)} fill connections hold {growth_mib} MiB of the origin's memory after 20 s; admission.connection_memory is {LIMIT_MIB} MiB"
    )
