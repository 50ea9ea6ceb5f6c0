"""H490: an edge that loses 15% of its packets can keep its clients for over 5 s.

Trigger: that loss in both directions of the first of four edges' HTTPS port.
Expected: `status` names it as slow, which also drains its connections, within TIMEOUT_SECONDS. Got: it sometimes takes longer,
because each probe takes up to 3 s. --control expects no finding without the loss.
"""

import time

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import Cluster
from regressions.support.slow_origins import filter_packets, list_slow_members
from regressions.support.steering import DnsServer, assign_edge_addresses
from regressions.support.waiting import wait_until

TIMEOUT_SECONDS = 5


@pytest.mark.manual
@pytest.mark.bug("H490", xfail=True, strict=False)
def test_lossy_edge_is_found_late():
    with Cluster(edge_count=4) as cluster:
        edge = cluster.edges[0]
        assign_edge_addresses(cluster)
        DnsServer(cluster).start_server().wait_for_edges(cluster.edges)
        # Further probes settle each address's least duration.
        time.sleep(5)
        rules = [f"tcp {key} {edge['port']} numgen random mod 100 < 15 drop;" for key in ("sport", "dport")]
        with filter_packets("" if IS_CONTROL else " ".join(rules)):
            names = wait_until(lambda: list_slow_members(cluster, "slow_edge"), TIMEOUT_SECONDS, interval=0.2)
    assert (names or []) == ([] if IS_CONTROL else [edge["name"]]), f"slow edges: {names}"
