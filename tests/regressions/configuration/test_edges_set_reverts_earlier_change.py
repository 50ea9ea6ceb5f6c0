"""CRED-3, REP-5: `edges set` silently undoes an earlier confirmed `edges set`.

Trigger: an edge is stopped for a move. The operator runs `edges set --region asia` and then `edges set --link-address ...`.
Expected: region asia; --help gives an absent option as "default: unchanged".
Got: the second command takes absent options from the edge's last heartbeat, and restores the old region.
--control keeps the edge running, so that a heartbeat arrives between the commands.
"""

import json
import time

import pytest

from regressions.support.case import IS_CONTROL, log_line
from regressions.support.cluster import Cluster
from regressions.support.commands import run_checked


@pytest.mark.bug("L22")
def test_edges_set_reverts_earlier_change():
    with Cluster(origin_count=3) as cluster:
        edge = cluster.edges[0]
        time.sleep(2)
        if not IS_CONTROL:
            cluster.kill_node(edge)
        log_line(run_checked(cluster, "edges set", edge["name"], "--region", "asia").output)
        time.sleep(8)
        log_line(cluster.run_command("edges set", edge["name"], "--link-address", edge["link_address"]).output)
        if not IS_CONTROL:
            cluster.edit_config(edge, 'region = "region-0"', 'region = "asia"')
            cluster.start_node(edge)
            cluster.wait_until_ready(edge)
        time.sleep(3)
        region = json.loads(run_checked(cluster, "status", "--json").stdout)["edges"][0]["region"]
    assert region == "asia", f"the edge is in region {region}, expected asia"
