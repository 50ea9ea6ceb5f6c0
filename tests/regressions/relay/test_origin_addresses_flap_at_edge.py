"""AVL-7: an edge resets clients again and again if the origins that it has discovered name each other differently.

Trigger: one origin's `origins` has host names, and the others' have the IP addresses of the same sockets. The edge lists
only a third origin, which is down. Each block makes the origins announce their versions, as they also do once a minute.
Expected: the edge serves every request through the two origins that run.
Got: it takes the addresses of whichever origin has reported last, drops all links at each change, and resets the clients
that arrive before the new ones are up.

--control gives every origin the same addresses.
"""

import collections

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.commands import delete_origin_entry, run_checked
from regressions.support.consensus import DeployedConsensusCluster
from regressions.support.fleet_cluster import get_link_port

BLOCK_COUNT, REQUESTS_PER_BLOCK = 20, 50


@pytest.mark.bug("H1302")
def test_origin_addresses_flap_at_edge():
    with DeployedConsensusCluster(3, 1) as cluster:
        (listed_origin, *discovered_origins), (edge,) = cluster.origins, cluster.edges
        for origin in [] if IS_CONTROL else cluster.origins:
            entry = f'\naddress = "localhost:{get_link_port(origin)}"'
            cluster.edit_config(discovered_origins[-1], f'\naddress = "{origin["link_address"]}"', entry)
        cluster.restart_origins()
        for origin in discovered_origins:
            delete_origin_entry(edge["config"], origin)
        cluster.kill_node(edge)
        cluster.start_node(edge)
        cluster.wait_until_ready(edge)
        cluster.stop_node(listed_origin)
        require_condition(cluster.fetch_until_answered("/hello.txt", 20)[0] == 200, "the edge does not serve")
        status_counts = collections.Counter()
        for index in range(BLOCK_COUNT):
            run_checked(cluster, "block", f"198.51.100.{2 * index}")
            status_counts.update(cluster.fetch_path("/hello.txt")[0] for _ in range(REQUESTS_PER_BLOCK))
        assert status_counts.keys() == {200}, f"status 0 is a failed connection: {status_counts}"
