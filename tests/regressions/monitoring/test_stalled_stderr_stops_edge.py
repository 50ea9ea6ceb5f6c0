"""OPS-7: a node whose log (standard error) blocks stops serving.

Trigger: writes to an edge's standard error block, as on a stalled log disk or behind a stalled log collector.
The three origins are then restarted in place, one at a time.
Expected: "A slow or full log disk never delays a response".
Got: each thread that logs blocks, so the edge opens no link to the new processes, and every request fails.
With --control, the log does not stall.
"""

import collections
import time

import pytest

from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.cluster import Cluster, LogPipe
from regressions.support.programs import run_curl
from regressions.support.steering import get_readiness


@pytest.mark.manual
def test_stalled_stderr_stops_edge():
    with Cluster(origin_count=3, edge_count=2) as cluster:
        edge, other_edge = cluster.edges
        log_pipe = LogPipe(cluster.directory / "edge.fifo")
        cluster.kill_node(edge)
        edge["log"] = log_pipe.path
        cluster.start_node(edge)
        cluster.wait_until_ready(edge)
        time.sleep(2)
        if not IS_CONTROL:
            log_pipe.stall_writes()
        for origin in cluster.origins:
            result = cluster.restart_node(origin)
            require_condition(result.returncode == 0, result.output)
        time.sleep(10)
        require_condition(run_curl(cluster, other_edge) == (0, "200"), "the other edge does not serve")
        downloads = collections.Counter(run_curl(cluster, edge) for _ in range(5))
        log_line("/ready:", get_readiness(cluster, edge))
    assert set(downloads) == {(0, "200")}, f"(curl's exit status, HTTP status) through the edge: {dict(downloads)}"
