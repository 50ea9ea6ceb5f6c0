"""HTTP-10, SEC-11: an edge keeps a handshake open past its 10 s by crediting one byte at a time.

Trigger: a mock edge sends a ClientHello, never the client's Finished, and a credit of 1 more byte every 5 s.
Expected: the origin closes the connection after 10 s. Got: it is open after 45 s.

--control sends no credit.
"""

import time

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.consensus import ConsensusCluster
from regressions.support.mock_edge import MockLink


@pytest.mark.bug("X11")
def test_edge_credits_extend_handshake():
    with ConsensusCluster() as cluster:
        link, start_time = MockLink(cluster, cluster.origins[0], cluster.edges[0]), time.monotonic()
        link.open_connections(1)
        for drained_length in range(1, 10):
            if not IS_CONTROL:
                link.send_credits(drained_length)
            link.receive_frames(5)
            if link.closed_ids:
                break
        duration = time.monotonic() - start_time
    assert bool(link.closed_ids), (
        f"after {duration:.0f} s, the unfinished handshake is {'closed' if link.closed_ids else 'open'}"
    )
