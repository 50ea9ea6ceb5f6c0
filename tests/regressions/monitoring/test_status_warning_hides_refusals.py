"""OPS-4: a warning on an edge hides its `refuses_connections`, and the verdict is "Clients can download".

Trigger: one client aborts a few large downloads, which gives the only edge a `cut_finding` (a warning).
Then idle connections fill its `relay.max_connections` (here 50), and 100 new clients are all refused.
Expected: the problem `refuses_connections`, and a severity of `degraded` or worse.
Got: only `cuts_downloads`, severity `warning`.
With --control, no download is aborted.
"""

import collections
import socket
import time

import pytest

from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.cluster import MIB, Cluster, create_content
from regressions.support.commands import get_cluster_status
from regressions.support.programs import run_curl
from regressions.support.steering import get_readiness


@pytest.mark.bug("B9")
def test_status_warning_hides_refusals():
    with Cluster(edge_settings=["relay.max_connections=50"]) as cluster:
        edge = cluster.edges[0]
        cluster.publish_files({"large": create_content(1, 64 * MIB)})
        open_connection = lambda: cluster.tls_context.wrap_socket(
            socket.create_connection(("127.0.0.1", edge["port"]), 5), server_hostname="localhost"
        )
        for _ in range(0 if IS_CONTROL else 20):
            with open_connection() as connection:
                connection.sendall(b"GET /large HTTP/1.1\r\nHost: localhost\r\n\r\n")
                connection.recv(1000)
        time.sleep(1)
        _idle_connections = [open_connection() for _ in range(50)]
        downloads = collections.Counter(run_curl(cluster, edge) for _ in range(100))
        require_condition(not downloads[0, "200"], f"the edge is not full: {downloads}")
        time.sleep(4)
        status = get_cluster_status(cluster)
        log_line(
            "verdict:",
            cluster.run_command("status").stdout.splitlines()[0],
            "the edge's /ready:",
            get_readiness(cluster, edge),
        )
    kinds = [problem["kind"] for problem in status["problems"]]
    assert status["severity"] in ("degraded", "outage"), (
        f"100 of 100 clients were refused; the severity is {status['severity']}, with the problems {kinds}"
    )
