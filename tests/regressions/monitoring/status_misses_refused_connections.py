"""OPS-4, OPS-3 (known bug K32): `status` reports no outage while the origin refuses every new connection.

Trigger: idle connections fill the origin's `admission.max_connections` (here 1,000). Then 100 new clients connect.
Expected: severity `outage` ("Clients cannot download"), as for 90% of at least 20 refused requests.
Got: every client fails, and the severity is not `outage`; `/ready` of the origin and of the edge is 200.
With --control, there are no idle connections.
"""

import collections
import contextlib
import socket
import sys
import time

from harness import Cluster, log_line, report_result
from steering import get_readiness, get_status, run_curl

with Cluster(origin_settings=["admission.max_connections=1000"]) as cluster:
    origin, edge = cluster.origins[0], cluster.edges[0]
    idle_sockets = []
    for index in range(0 if "--control" in sys.argv else 1100):
        with contextlib.suppress(OSError):
            connection = socket.create_connection(
                ("127.0.0.1", edge["port"]), 5, (f"127.{index % 250 + 1}.{index // 250}.1", 0)
            )
            idle_sockets.append(cluster.tls_context.wrap_socket(connection, server_hostname="localhost"))
    downloads = collections.Counter(run_curl(cluster, edge) for _ in range(100))
    time.sleep(3)
    status = get_status(cluster)
    log_line(f"{len(idle_sockets)} idle connections; verdict:", cluster.run_command("status").stdout.splitlines()[0])
    log_line(
        [(problem["kind"], problem["severity"], problem["message"]) for problem in status["problems"]],
        status["recent_requests"],
    )
    log_line("/ready:", get_readiness(cluster, origin), get_readiness(cluster, edge))
failure_count = 100 - downloads[0, "200"]
report_result(
    failure_count < 90 or status["severity"] == "outage",
    f"{failure_count} of 100 clients failed, and the severity is {status['severity']}",
)
