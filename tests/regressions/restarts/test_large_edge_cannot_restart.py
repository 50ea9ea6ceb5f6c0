"""OPS-1, AVL-1, AVL-12: an edge with 256 hardware threads can never restart in place on a site with one or two origins.

Each worker links to two origins however many workers there are, and an origin allows an edge 256 links. The running process
has them all, so its successor gets none, and `restart` fails after 30 s. --control gives the edge 64 workers.
"""

import time

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import Cluster


@pytest.mark.bug("B619", xfail=True)
def test_large_edge_cannot_restart():
    # This is the default on a machine with two processors of 64 cores.
    with Cluster(edge_settings=[f"relay.workers={64 if IS_CONTROL else 256}"]) as cluster:
        time.sleep(5)
        print("links:", cluster.sum_metrics(cluster.origins[0], "origin_open_links$"))
        result = cluster.restart_node(cluster.edges[0])
        assert result.returncode == 0, result.output
