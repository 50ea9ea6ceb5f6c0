"""OPS-4: the status page's chart of edges shows the minute's rounded mean, which hides an outage.

Trigger: all edges are killed late in a minute. Expected: the chart's figure equals the tile's, and the minute has 0.
Got: both stay near the number before the outage. --control kills none.
"""

import json
import re
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import Cluster
from regressions.support.waiting import wait_until

EDGE_COUNT = 4


@pytest.mark.bug("W616")
def test_chart_hides_edge_outage():
    with Cluster(edge_count=EDGE_COUNT, origin_settings=["concentrate_load=true"]) as cluster:

        def get_status():
            return json.loads(cluster.run_command("status", "--json").stdout)

        def count_up_edges():
            return sum(edge["state"] == "up" for edge in get_status()["edges"])

        require_condition(wait_until(lambda: count_up_edges() == EDGE_COUNT, 30), "the edges are not up")
        time.sleep(15)
        time.sleep((25 - time.time()) % 60)
        expected_count = EDGE_COUNT if IS_CONTROL else 0
        for edge in cluster.edges[expected_count:]:
            cluster.kill_node(edge)
        require_condition(wait_until(lambda: count_up_edges() == expected_count, 30), "the edges stay up")
        time.sleep(6)
        page = cluster.get_endpoint(cluster.origins[0], "/")
        assert re.search(r"<figcaption>Edges up.*?<b>(.*?)</b>", page)[1] == str(expected_count)
        assert IS_CONTROL or get_status()["history"][-1]["up_edge_count"] == 0
