"""H392: an edge keeps a connection at an origin that is stopped for 90 ms of each 100, as under a CPU quota.

Trigger: one client sends each request on the previous response, so one request of each period waits for 90 ms. The edge's
pings share the write of a period's first request, and arrive while the origin runs.
Expected: a response has `Connection: close` within TIMEOUT_SECONDS. Got: none had, and the edge had no verdict.
On a busy machine other stalls can start a trial, and the case passes. --control uses a period of 300 ms.
"""

import http.client
import os
import signal
import time

import pytest

from regressions.support.case import IS_CONTROL, log_line
from regressions.support.cluster import Cluster, find_serving_origin
from regressions.support.waiting import wait_until

TIMEOUT_SECONDS = 10
PERIOD_SECONDS = 0.3 if IS_CONTROL else 0.1


def run_period(connection, pid):
    """Returns whether the connection stays open. The last request is sent while process `pid` is stopped."""
    end_time = time.monotonic() + PERIOD_SECONDS / 10
    while True:
        is_last = time.monotonic() >= end_time
        if is_last:
            os.kill(pid, signal.SIGSTOP)
        connection.request("GET", "/hello.txt")
        if is_last:
            time.sleep(PERIOD_SECONDS * 0.9)
            os.kill(pid, signal.SIGCONT)
        response = connection.getresponse()
        response.read()
        if response.will_close or is_last:
            return not response.will_close


@pytest.mark.manual
@pytest.mark.bug("H392")
def test_pings_miss_throttled_origin():
    with Cluster(origin_count=3, edge_settings=["relay.workers=1"]) as cluster:
        edge = cluster.edges[0]
        # A trial that the origins' start has caused ends in this time.
        time.sleep(5)
        connection = http.client.HTTPSConnection("localhost", edge["port"], context=cluster.tls_context, timeout=30)
        connection.connect()
        wait_until(lambda: cluster.sum_metrics(find_serving_origin(cluster), "origin_open_connections"), 10)
        [pid] = cluster.list_pids(find_serving_origin(cluster))
        is_drained = wait_until(lambda: not run_period(connection, pid), TIMEOUT_SECONDS, interval=0)
        verdict_count = cluster.sum_metrics(edge, "slow_origin_verdicts")
        log_line("verdicts:", verdict_count)
    assert is_drained, f"the connection stays at the throttled origin; verdicts: {verdict_count}"
