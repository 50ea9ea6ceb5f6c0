"""CRED-2, PUB-15, TRF-1: an edge follows every table while it or its origin runs release 0.5.0.

Trigger: the origin, or with --edge-first the edge, is upgraded in place before the other.
Expected: after each step, a revocation, a block and a takedown reach the edge long before a poll's minute ends.
"""

import pytest

from regressions.support.case import ARGUMENTS, require_condition
from regressions.support.cluster import BINARY, KIB, DeployedCluster, create_content, get_release_binary
from regressions.support.commands import install_binary, run_checked
from regressions.support.disks import is_on_disk
from regressions.support.fill_client import is_refused
from regressions.support.http_client import get_response
from regressions.support.waiting import wait_until

TIMEOUT = 20


def check_tables(cluster, index):
    edge, peer, content = cluster.edges[0], cluster.edges[index], create_content(index, 300 * KIB)
    cluster.publish_files({"package": content})
    require_condition(get_response(cluster, "/package")[2] == content, "the file is not served")
    require_condition(wait_until(lambda: is_on_disk(edge, content), 60), "the file is not on the edge's disk")
    require_condition(not is_refused(peer, edge), f"{peer['name']} is refused before its revocation")
    run_checked(cluster, "takedown", "/package")
    assert wait_until(lambda: not is_on_disk(edge, content), TIMEOUT), f"step {index}: the content stays"
    run_checked(cluster, "block", f"198.51.100.{2 * index}/32")
    has_block = wait_until(lambda: cluster.sum_metrics(edge, "edge_blocked_networks") == index, TIMEOUT)
    assert has_block, f"step {index}: the block is missing"
    run_checked(cluster, "revoke", "--force", peer["name"])
    assert wait_until(lambda: is_refused(peer, edge), TIMEOUT), f"step {index}: {peer['name']} is still accepted"


@pytest.mark.bug("B623")
@pytest.mark.bug("B623", "--edge-first")
def test_tables_follow_during_upgrade():
    with DeployedCluster(1, 3, binary=get_release_binary("SPLITKEY_0_5")) as cluster:
        for peer in cluster.edges[1:]:
            cluster.kill_node(peer)
        install_binary(cluster, BINARY)
        nodes = [cluster.origins[0], cluster.edges[0]]
        for index, node in enumerate(reversed(nodes) if "--edge-first" in ARGUMENTS else nodes, 1):
            result = cluster.restart_node(node)
            require_condition(result.returncode == 0, result.output)
            check_tables(cluster, index)
