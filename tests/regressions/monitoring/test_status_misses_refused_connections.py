"""OPS-4, OPS-3 (known bug K32): `status` reports no outage while the origin refuses every new connection.

Trigger: idle connections fill the origin's `admission.max_connections` (here 1,000). Then 100 new clients connect.
Expected: severity `outage` ("Clients cannot download"), as for 90% of at least 20 refused requests.
Got: every client fails, and the severity is not `outage`; `/ready` of the origin and of the edge is 200.
With --control, there are no idle connections.
"""

import collections
import contextlib
import socket
import time

import pytest

from regressions.support.case import IS_CONTROL, log_line
from regressions.support.cluster import Cluster
from regressions.support.commands import get_cluster_status
from regressions.support.programs import run_curl
from regressions.support.steering import get_readiness


@pytest.mark.bug("B9")
def test_status_misses_refused_connections():
    with Cluster(origin_settings=["admission.max_connections=1000"]) as cluster:
        origin, edge = cluster.origins[0], cluster.edges[0]
        idle_sockets = []
        for index in range(0 if IS_CONTROL else 1100):
            with contextlib.suppress(OSError):
                connection = socket.create_connection(
                    ("127.0.0.1", edge["port"]), 5, (f"127.{index % 250 + 1}.{index // 250}.1", 0)
                )
                idle_sockets.append(cluster.tls_context.wrap_socket(connection, server_hostname="localhost"))
        downloads = collections.Counter(run_curl(cluster, edge) for _ in range(100))
        time.sleep(3)
        status = get_cluster_status(cluster)
        log_line(
            f"{len(idle_sockets)} idle connections; verdict:", cluster.run_command("status").stdout.splitlines()[0]
        )
        log_line(
            [(problem["kind"], problem["severity"], problem["message"]) for problem in status["problems"]],
            status["recent_requests"],
        )
        log_line("/ready:", get_readiness(cluster, origin), get_readiness(cluster, edge))
    failure_count = 100 - downloads[0, "200"]
    assert failure_count < 90 or status["severity"] == "outage", (
        f"{failure_count} of 100 clients failed, and the severity is {status['severity']}"
    )
