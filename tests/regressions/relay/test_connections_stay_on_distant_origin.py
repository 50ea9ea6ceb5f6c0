"""H352: a kept-alive connection that has left a slow origin stays on a distant one after the recovery.

Trigger: the only origin near the edge is starved until the edge moves its client to one that is 60 ms away.
Expected: once the near origin has recovered, it gets the client back, and no request fails.
Got: each later request of that client took the distant round trip, for as long as it kept its connection.
--control leaves out the starvation.
"""

import http.client
import ssl
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import Cluster
from regressions.support.slow_origins import starve_origin
from regressions.support.tcp_proxies import start_link


@pytest.mark.bug("H352")
def test_connections_stay_on_distant_origin():
    def request_until(is_near):
        """Returns whether the client's connection is on the near origin, or is not, within 90 s."""
        deadline = time.monotonic() + 90
        while time.monotonic() < deadline:
            try:
                connection.request("GET", "/hello.txt")
                response = connection.getresponse()
            except (ConnectionError, ssl.SSLError):
                # The origin has closed the idle connection.
                connection.close()
                continue
            assert (response.status, response.read()) == (200, b"hello\n")
            distant_count = sum(cluster.sum_metrics(own, "origin_open_connections") for own in distant_origins)
            if connection.sock and (distant_count == 0) == is_near:
                return True
            time.sleep(0.02)
        return False

    with Cluster(origin_count=3, edge_settings=["relay.workers=1"]) as cluster:
        [edge], [near_origin, *distant_origins] = cluster.edges, cluster.origins
        cluster.kill_node(edge)
        for origin in distant_origins:
            port = start_link(int(origin["link_address"].rsplit(":", 1)[1]), one_way_delay=0.03)
            cluster.edit_config(edge, origin["link_address"], f"127.0.0.1:{port}")
        cluster.start_node(edge)
        cluster.wait_until_ready(edge)
        connection = http.client.HTTPSConnection("localhost", edge["port"], context=cluster.tls_context, timeout=60)
        require_condition(request_until(is_near=True), "the client does not start on the near origin")
        if not IS_CONTROL:
            with starve_origin(cluster, near_origin):
                require_condition(request_until(is_near=False), "the client stays on the starved origin")
        assert request_until(is_near=True), "the client stays on the distant origin"
