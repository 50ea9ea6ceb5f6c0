"""CRED-2: in a large fleet, an edge whose three contacts get no log entries follows a revocation up to 2 minutes late.

Trigger: as for B623, the voters cannot connect to the three learners, which are the contacts of edge-53. Three edges are revoked in turn.
Expected: edge-53 refuses each within 5 s. Got: it accepts each until its next visit to a voter.
--control drops the connections in both directions.
"""

import itertools
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.commands import run_checked
from regressions.support.fill_client import is_refused
from regressions.support.fleet_cluster import FleetCluster, drop_connections, partition_nodes
from regressions.support.waiting import wait_until


@pytest.mark.bug("X800")
def test_contacts_withhold_revocation():
    with FleetCluster(8, 54) as cluster:
        cluster.wait_for_contacts()
        voters, learners, edge = cluster.origins[:5], cluster.origins[5:], cluster.edges[53]
        cluster.admin_config = cluster.create_admin_config(voters)
        with partition_nodes(voters, learners) if IS_CONTROL else drop_connections(itertools.product(voters, learners)):
            time.sleep(5)
            for peer in cluster.edges[:3]:
                require_condition(not is_refused(peer, edge), f"{peer['name']} is refused before its revocation")
                run_checked(cluster, "revoke", peer["name"])
                assert wait_until(lambda peer=peer: is_refused(peer, edge), 5), f"{peer['name']} is still accepted"
