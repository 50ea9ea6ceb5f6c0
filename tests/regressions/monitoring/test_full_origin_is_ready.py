"""OPS-3: `/ready` is 200 on an origin that has no room for any client, and on its edge.

Trigger: idle connections from many prefixes fill the origin's `admission.max_connections`.
Expected: both nodes answer 503 until connections close, and the edge can still restart. One prefix alone makes neither
unready, because others are still served (ADM-3).
Got: 200, while every new client is refused.
--control opens connections from only one prefix.
"""

import socket
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import Cluster
from regressions.support.steering import get_readiness
from regressions.support.waiting import measure_wait_time

LIMIT = 20


@pytest.mark.bug("B8")
def test_full_origin_is_ready():
    with Cluster(origin_settings=[f"admission.max_connections={LIMIT}", "http.idle_timeout=5m"]) as cluster:
        edge, connections, failures = cluster.edges[0], [], []

        def try_connect(prefix_index):
            try:
                connection = socket.create_connection(("127.0.0.1", edge["port"]), 30, (f"127.1.{prefix_index}.1", 0))
                connections.append(cluster.tls_context.wrap_socket(connection, server_hostname="localhost"))
            except OSError:
                # The edge pauses briefly after a refusal.
                time.sleep(0.2)
                return False
            return True

        def check_readiness(stage, expected_status):
            for node in (cluster.origins[0], edge):
                if measure_wait_time(lambda node=node: get_readiness(cluster, node)[0] == expected_status, 10) is None:
                    failures.append((stage, node["name"], get_readiness(cluster, node)))

        while try_connect(0):
            pass
        time.sleep(2)
        check_readiness("one prefix", 200)
        require_condition(try_connect(1), "one prefix has excluded another")
        if not IS_CONTROL:
            require_condition(not all(map(try_connect, range(2, LIMIT))), "the limit does not apply")
            require_condition(not try_connect(LIMIT), "a new prefix is served")
            check_readiness("full", 503)
            if (result := cluster.restart_node(edge)).returncode or result.duration >= 14:
                failures.append(("restart", result.duration, result.output))
        for connection in connections:
            connection.close()
        check_readiness("closed", 200)
    assert not failures, f"wrong answers: {failures}"
