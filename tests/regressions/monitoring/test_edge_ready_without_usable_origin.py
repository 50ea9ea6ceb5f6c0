"""OPS-3: an edge's `/ready` is 200 while every request through it gets 503.

Trigger: two of three origins are killed, so that the third has no quorum. A client sends one request every 10 s.
Expected: "`/ready` is 200 only if the node can serve a new client". The origin's own `/ready` is 503.
Got: 200 "ready" until about four requests have failed, which here takes 50 s; without requests it stays 200.
With --control, all three origins are killed.
"""

import time

import pytest

from regressions.support.case import IS_CONTROL, log_line
from regressions.support.cluster import Cluster
from regressions.support.programs import run_curl
from regressions.support.steering import get_readiness


@pytest.mark.bug("B8")
def test_edge_ready_without_usable_origin():
    with Cluster(origin_count=3, edge_count=1) as cluster:
        edge = cluster.edges[0]
        for origin in cluster.origins[0 if IS_CONTROL else 1 :]:
            cluster.kill_node(origin)
        time.sleep(10)
        samples = []
        for _ in range(5):
            time.sleep(10)
            samples.append(
                (get_readiness(cluster, edge)[0], run_curl(cluster, edge)[1], get_readiness(cluster, edge)[0])
            )
        log_line("(/ready, client's status, /ready):", samples, cluster.get_metrics(edge, "splitkey_ready"))
    wrong_count = sum(status != "200" and readiness == 200 for readiness, status, _ in samples)
    assert wrong_count == 0, f"/ready was 200 before {wrong_count} of 5 failed requests, from 20 s into the outage"
