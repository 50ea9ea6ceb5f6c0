"""DNS-2, DNS-3: DNS gives a region's clients only edges that answer 503, for as long as a partition lasts.

Trigger: the network between two regions fails. The first has one of three origins and three of five edges, so its edges
reach no origin with a quorum. The DNS server and the clients still reach both regions. No origin has any load.
Expected: those edges leave DNS after two probes with 503, and their clients get the two working edges.
Got: the 503 counts as an overload, and the refusing edges outnumber the others. So every answer for the first region has
only edges that refuse every request.
--control cuts off the region with two edges instead.
"""

import collections
import http.client
import json
import subprocess
import time
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.cluster import Cluster, start_wrapped_node
from regressions.support.commands import get_cluster_status
from regressions.support.http_client import fetch_path
from regressions.support.steering import DnsServer, assign_edge_addresses
from regressions.support.waiting import wait_until

CLIENT_ADDRESS = "192.0.2.7"
ISOLATED_GROUP_ID, OTHER_GROUP_ID = 5001, 5002


def partition_nodes(isolated_nodes, other_nodes):
    """Drops the packets from the processes of each side to the link ports of the other."""
    rules = []
    for group_id, targets in ((ISOLATED_GROUP_ID, other_nodes), (OTHER_GROUP_ID, isolated_nodes)):
        ports = ", ".join(node["link_address"].rsplit(":", 1)[1] for node in targets)
        rules.append(f"meta skgid {group_id} tcp dport {{ {ports} }} drop\n")
    ruleset = f"table inet partition {{\nchain output {{\ntype filter hook output priority 0\n{''.join(rules)}}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=ruleset, text=True, check=True)


def fetch_outcome(cluster, edge):
    try:
        return fetch_path(cluster, "/hello.txt", edge=edge, timeout=5)[0]
    except (OSError, http.client.HTTPException) as error:
        return type(error).__name__


@pytest.mark.bug("H640", xfail=True)
def test_dns_names_partitioned_region():
    with Cluster(origin_count=3, edge_count=5, region_count=2, origin_settings=("concentrate_load=true",)) as cluster:
        assign_edge_addresses(cluster)
        edge_counts = collections.Counter(edge["region"] for edge in cluster.edges)
        region = edge_counts.most_common()[-1 if IS_CONTROL else 0][0]
        isolated_edges = [edge for edge in cluster.edges if edge["region"] == region]
        isolated_nodes = [cluster.origins[2], *isolated_edges]
        other_nodes = [node for node in cluster.origins + cluster.edges if node not in isolated_nodes]
        for edge in cluster.edges:
            # The clients of the test connect to 127.0.0.1.
            cluster.edit_config(edge, r'https_address = ".*:', 'https_address = "0.0.0.0:')
        for node in cluster.origins + cluster.edges:
            group_id = ISOLATED_GROUP_ID if node in isolated_nodes else OTHER_GROUP_ID
            cluster.kill_node(node)
            start_wrapped_node(cluster, node, ["setpriv", "--regid", str(group_id), "--clear-groups"])
            cluster.wait_until_ready(node)
        Path(cluster.admin_config).with_name("networks.txt").write_text(f"192.0.2.0/24 {region}\n")
        server = DnsServer(cluster, extra_config='[location]\ncidr_map = "networks.txt"').start_server()
        cluster.wait_until_ready(server.node)

        def list_named_edges():
            answer = json.loads(cluster.get_endpoint(server.node, f"/edges.json?client={CLIENT_ADDRESS}"))["answer"]
            return [edge for edge in cluster.edges if edge["ip"] in answer]

        require_condition(wait_until(lambda: list_named_edges() == isolated_edges, 30), "DNS ignores the region")
        partition_nodes(isolated_nodes, other_nodes)
        time.sleep(20)
        outcomes = collections.Counter()
        for _ in range(3):
            outcomes.update(fetch_outcome(cluster, edge) for edge in list_named_edges())
            time.sleep(2)
        other_outcomes = [fetch_outcome(cluster, edge) for edge in cluster.edges if edge in other_nodes]
        require_condition(set(other_outcomes) == {200}, f"the other region's edges gave {other_outcomes}")
        status = get_cluster_status(cluster)
        log_line(f"the named edges gave {dict(outcomes)}; status is {status['severity']}")
        log_line([(edge["name"], edge["dns_state"]) for edge in status["edges"]])
        log_line([(problem["kind"], problem["severity"]) for problem in status["problems"]])
        assert outcomes[200], f"the edges that DNS named gave {dict(outcomes)}, and the others {other_outcomes}"
