"""SEC-14, AVL-1: while two of five origins are silent, an edge's restart in place answers 301 for a host in `plain_http`.

The new process asks one origin after another for the table, 2 s each, but serves port 80 after 3 s. It is ready and has reached the
other three origins by then. apt without CA certificates updates nothing in that second, and browsers keep the permanent redirect.
In the control, all origins answer.
"""

import http.client
import signal
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import Cluster, get_spare_port, signal_node
from regressions.support.commands import apply_settings
from regressions.support.waiting import wait_until

RESTART_COUNT = 10


def get_status(port):
    connection = http.client.HTTPConnection("localhost", port, timeout=20)
    connection.request("GET", "/debian/InRelease")
    return connection.getresponse().status


@pytest.mark.bug("W613", xfail=True)
def test_restarted_edge_forgets_plain_http():
    with Cluster(origin_count=5) as cluster:
        edge, port = cluster.edges[0], get_spare_port(cluster, 0)
        cluster.kill_node(edge)
        cluster.edit_config(edge, "^", f'http_address = "127.0.0.1:{port}"\n')
        cluster.start_node(edge)
        cluster.wait_until_ready(edge)
        apply_settings(cluster, '[plain_http]\n"localhost" = "http://plain.example"\n')
        require_condition(wait_until(lambda: get_status(port) == 302, 20), "the edge did not get the table")
        if not IS_CONTROL:
            for origin in cluster.origins[-2:]:
                signal_node(cluster, origin, signal.SIGSTOP)
            time.sleep(5)

        for restart_index in range(RESTART_COUNT):
            result = cluster.restart_node(edge)
            require_condition(result.returncode == 0, result.output)
            status = get_status(port)
            assert status == 302, f"status {status} after restart {restart_index}"
