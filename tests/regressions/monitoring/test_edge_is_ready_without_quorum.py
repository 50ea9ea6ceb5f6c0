"""OPS-3: an edge's /ready stays 200 while every client is refused.

Trigger: two of three origins are killed while the site has little traffic.
Expected: "/ready is 200 only if the node can serve a new client".
Got: 200 after 20 s, while each request gets 503 (no_quorum).
--control kills one origin.
"""

import time

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import Cluster
from regressions.support.http_client import fetch_when_available


@pytest.mark.manual
def test_edge_is_ready_without_quorum():
    with Cluster(origin_count=3) as cluster:
        for origin in cluster.origins[: 1 if IS_CONTROL else 2]:
            cluster.kill_node(origin)
        time.sleep(20)
        status = fetch_when_available(cluster, "/hello.txt", timeout=3)[0]
        try:
            is_ready = cluster.wait_until_ready(cluster.edges[0], timeout=1) >= 0
        except AssertionError:
            is_ready = False
    assert is_ready == (status == 200), f"the edge is ready: {is_ready}; a request gets status {status}"
