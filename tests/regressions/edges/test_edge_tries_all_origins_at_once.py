"""H244: an edge that gets no answer connects to every origin at once, so a large fleet keeps them from forming a quorum.

Trigger: an edge starts with 32 origins, each of which closes every connection.
Expected: it has not connected to all of them after 2 s, and does so later. A slow machine only lowers the first count.
"""

import contextlib
import select
import socket
import time
from pathlib import Path

import pytest

from regressions.support.cluster import Cluster

ORIGIN_COUNT = 32
EARLY_SECONDS = 2
TIMEOUT_SECONDS = 120


@pytest.mark.bug("H244")
def test_edge_tries_all_origins_at_once():
    with Cluster(1, 1) as cluster, contextlib.ExitStack() as stack:
        [origin], [edge] = cluster.origins, cluster.edges
        cluster.kill_node(edge)
        cluster.kill_node(origin)
        # An edge polls all configured origins that its record of the members lacks.
        Path(edge["data_directory"], "cluster-1").unlink(missing_ok=True)
        listeners = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(ORIGIN_COUNT)]
        tables = (
            f'\n[[origins]]\nname = "origin-{index + 1}"\naddress = "127.0.0.1:{listener.getsockname()[1]}"\n'
            for index, listener in enumerate(listeners)
        )
        cluster.edit_config(edge, r"\Z", "".join(tables))

        start_time = time.monotonic()
        cluster.start_node(edge)
        first_times = {}
        while len(first_times) < ORIGIN_COUNT and time.monotonic() < start_time + TIMEOUT_SECONDS:
            for listener in select.select(listeners, [], [], 1)[0]:
                listener.accept()[0].close()
                first_times.setdefault(listener, time.monotonic() - start_time)
        assert len(first_times) == ORIGIN_COUNT
        assert max(first_times.values()) > EARLY_SECONDS, sorted(first_times.values())
