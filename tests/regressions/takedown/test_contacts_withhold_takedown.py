"""PUB-15, TRF-1: in a large fleet, an edge whose three contacts get no log entries never learns of a takedown or a block.

Trigger: 8 origins and 54 edges, with default settings. A firewall drops the connections that the five voters open to the
three learners, which are the contacts of edge-53. The learners can still connect to the voters, and edges reach all.
Expected: within 20 s every edge has deleted taken-down content and has a new block.
Got: edge-53 keeps the content and lacks the block for as long as the fault lasts, although it serves through the voters.

--control drops the connections in both directions.
"""

import contextlib
import itertools
import time
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import KIB, create_content
from regressions.support.commands import run_checked
from regressions.support.fleet_cluster import FleetCluster, drop_connections, partition_nodes
from regressions.support.waiting import wait_until

CONTENT = create_content("taken down", 300 * KIB)


def has_content(edge):
    for path in Path(edge["data_directory"]).rglob("*"):
        with contextlib.suppress(OSError):
            if CONTENT[70_000:70_032] in path.read_bytes():
                return True
    return False


@pytest.mark.bug("B623")
def test_contacts_withhold_takedown():
    with FleetCluster(8, 54) as cluster:

        def list_outdated_edges():
            return [
                edge["name"]
                for edge in cluster.edges
                if has_content(edge) or not cluster.sum_metrics(edge, "edge_blocked_networks")
            ]

        cluster.wait_for_contacts()
        cluster.publish_files({"package": CONTENT})
        cluster.fetch_from_all_edges("/package")
        require_condition(wait_until(lambda: all(map(has_content, cluster.edges)), 20), "not every edge has the file")
        voters, learners = cluster.origins[:5], cluster.origins[5:]
        cluster.admin_config = cluster.create_admin_config(voters)
        with partition_nodes(voters, learners) if IS_CONTROL else drop_connections(itertools.product(voters, learners)):
            time.sleep(5)
            run_checked(cluster, "takedown", "/package")
            run_checked(cluster, "block", "198.51.100.0/24")
            wait_until(lambda: not list_outdated_edges(), 20, 1)
            outdated_edges = list_outdated_edges()
        assert not outdated_edges, f"after 20 s, {outdated_edges} keep the content or lack the block"
