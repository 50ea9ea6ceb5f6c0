"""`origins remove` drains a running origin first. If the removal then fails, that origin must take clients again."""

import pytest

from regressions.support.case import require_condition
from regressions.support.commands import restrict_edge
from regressions.support.consensus import ConsensusCluster
from regressions.support.http_client import get_response


@pytest.mark.bug("H637")
def test_refused_removal_ends_drain():
    with ConsensusCluster(3) as cluster:
        _, stopped_origin, origin = cluster.origins
        restrict_edge(cluster, cluster.edges[0], origin)
        cluster.kill_node(stopped_origin)
        result = cluster.run_command("origins remove", origin["name"])
        require_condition(result.returncode != 0, f"the remaining origins have no quorum, but: {result.output}")
        # A draining origin closes each connection after its response.
        status, headers, _ = get_response(cluster, "/hello.txt")
        assert (status, headers.get("connection")) == (200, None)
