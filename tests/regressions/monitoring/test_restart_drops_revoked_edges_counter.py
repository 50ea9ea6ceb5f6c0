"""OPS-6: a revoked edge's counter for invoices vanishes if the origin restarts within 5 minutes. --control has no restart."""

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, DeployedCluster, create_content
from regressions.support.commands import run_checked
from regressions.support.http_client import fetch_path
from regressions.support.waiting import wait_until


@pytest.mark.bug("B75", xfail=True)
def test_restart_drops_revoked_edges_counter():
    with DeployedCluster(edge_count=2) as cluster:
        origin, content = cluster.origins[0], create_content(1, 8 * MIB)

        def has_counter():
            return cluster.sum_metrics(origin, 'edge_bytes_total.*kind="released"') >= len(content)

        cluster.publish_files({"file": content})
        require_condition(fetch_path(cluster, "/file")[2] == content, "the download failed")
        require_condition(wait_until(has_counter, 30), "the download was not counted")
        run_checked(cluster, "revoke", cluster.edges[0]["name"])
        if not IS_CONTROL:
            replaced_pids = set(cluster.list_pids(origin))
            run_checked(cluster, "restart", config=origin["config"])
            wait_until(lambda: replaced_pids.isdisjoint(cluster.list_pids(origin)), 30)
        assert wait_until(has_counter, 15)
