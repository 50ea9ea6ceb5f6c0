"""While `origins remove` waited for the cluster, an edge without another origin reset its clients.

Trigger: one of three origins is down, so the removal of a second is refused after 30 s. The edge uses only that one.
Expected: the origin, which remains a member, admits them. Got: resets from 15 s after the command's start.
--control stops no origin, and runs `origins list` instead.
"""

import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import start_command
from regressions.support.commands import restrict_edge
from regressions.support.consensus import DeployedConsensusCluster
from regressions.support.http_client import get_response


@pytest.mark.bug("H1501")
def test_slow_removal_resets_clients():
    with DeployedConsensusCluster(3) as cluster:
        _, stopped_origin, origin = cluster.origins
        restrict_edge(cluster, cluster.edges[0], origin)
        if IS_CONTROL:
            command = start_command(cluster, "origins list")
        else:
            cluster.kill_node(stopped_origin)
            command = start_command(cluster, "origins remove", origin["name"])
        # The stopped origin may have led, so the first requests can fail during an election.
        start_time, outcomes = time.monotonic(), []
        time.sleep(10)
        while command.poll() is None or time.monotonic() < start_time + 20:
            try:
                outcomes.append(get_response(cluster, "/hello.txt")[0])
            except ConnectionError:
                outcomes.append("reset")
            time.sleep(0.5)
        require_condition(IS_CONTROL or command.returncode != 0, "the removal has succeeded")
        assert "reset" not in outcomes, outcomes
