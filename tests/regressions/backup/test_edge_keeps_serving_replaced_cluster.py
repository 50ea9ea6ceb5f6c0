"""P3, REP-16: an edge that cannot reach the replacement goes on serving the replaced cluster, beside a peer that follows it.

Trigger: a backup is restored with `--replace-site` on one origin, while the former majority runs and cannot reach it.
One edge is cut off from that origin too. A publish is confirmed by the replacement, and the other edge serves it.
Expected: the first edge refuses, or serves the new content. Got: the replaced content. --control cuts off no edge.
"""

import pytest

from regressions.backup.test_command_confirms_at_other_cluster import replace_site
from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.consensus import ConsensusCluster
from regressions.support.identity import count_responses, publish_package
from regressions.support.waiting import wait_until


@pytest.mark.bug("W607")
def test_edge_keeps_serving_replaced_cluster():
    with ConsensusCluster(3, 2) as cluster:
        (*former_origins, origin), (edge, other_edge) = cluster.origins, cluster.edges
        publish_package(cluster, b"old")
        if not IS_CONTROL:
            cluster.attach_edge(edge, former_origins)
        replace_site(cluster)
        publish_package(cluster, b"new", cluster.create_admin_config([origin]))
        is_served = wait_until(lambda: set(count_responses(cluster, other_edge)) == {b"new"}, 60)
        require_condition(is_served, "the other edge does not follow the replacement")
        wait_until(lambda: set(count_responses(cluster, edge)) <= {b"new", None}, 20)
        responses = count_responses(cluster, edge)
        assert set(responses) <= {b"new", None}, f"20 s after the publish, the edge serves {dict(responses)}"
