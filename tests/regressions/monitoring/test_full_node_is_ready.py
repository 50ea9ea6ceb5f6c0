"""OPS-3: `/ready` is 200 on an edge whose connections are all in use.

Trigger: idle connections fill an edge's `relay.max_connections`.
Expected: "`/ready` is 200 only if the node can serve a new client".
Got: 200, while a new client is refused.
--control opens no idle connections.
"""

import contextlib
import socket

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import Cluster
from regressions.support.programs import run_curl
from regressions.support.steering import get_readiness

LIMIT = 20


@pytest.mark.bug("B8")
def test_full_node_is_ready():
    with Cluster(edge_settings=[f"relay.max_connections={LIMIT}"]) as cluster:
        edge, idle_connections = cluster.edges[0], []
        for _ in range(0 if IS_CONTROL else LIMIT):
            with contextlib.suppress(OSError):
                connection = socket.create_connection(("127.0.0.1", edge["port"]), 30)
                idle_connections.append(cluster.tls_context.wrap_socket(connection, server_hostname="localhost"))
        is_serving = run_curl(cluster, edge) == (0, "200")
        require_condition(is_serving == IS_CONTROL, f"a client is served: {is_serving}")
        readiness = get_readiness(cluster, edge)
    assert (readiness[0] == 200) == is_serving, f"a client is served: {is_serving}; /ready is {readiness}"
