"""DNS-2: after `origins remove`, DNS names only dead edges although healthy ones exist.

Trigger: the origin that the DNS server polls is removed but not yet stopped, and is deleted from dns.toml without a
reload ("No restart is needed", replication.md). Then two new edges replace the two old ones.
The server's file lists origin-0 and learns the others; one that lists all four picks origin-0 at random.
Expected: the answer is the two healthy edges.
Got: the server keeps polling the removed origin, whose list of edges is frozen, and answers with the two dead edges.
With --control, the origin is not removed.
"""

import time

import pytest

from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.cluster import Cluster
from regressions.support.commands import get_cluster_status
from regressions.support.programs import run_curl
from regressions.support.steering import DnsServer, assign_edge_addresses, get_readiness
from regressions.support.waiting import measure_wait_time


@pytest.mark.bug("H23")
def test_dns_follows_removed_origin():
    with Cluster(origin_count=4, edge_count=4) as cluster:
        origin, other_origin = cluster.origins[:2]
        all_edges = cluster.edges
        old_edges, new_edges = all_edges[:2], all_edges[2:]
        for edge in new_edges:
            cluster.kill_node(edge)
        assign_edge_addresses(cluster, edges=old_edges)
        server = DnsServer(cluster, origin_addresses={origin["name"]: origin["link_address"]}).start_server()
        server.wait_for_edges(old_edges)
        if not IS_CONTROL:
            result = cluster.run_command("origins remove", origin["name"])
            require_condition(result.returncode == 0, result.output)
            log_line(result.output)
            cluster.edit_config(
                server.node,
                r"origins = .*",
                f'origins = [{{ name = "{other_origin["name"]}", address = "{other_origin["link_address"]}" }}]',
            )
        time.sleep(10)

        assign_edge_addresses(cluster, edges=new_edges, omitted_origin=None if IS_CONTROL else origin)
        for edge in old_edges:
            cluster.kill_node(edge)
        expected = [edge["ip"] for edge in new_edges]
        measure_wait_time(lambda: server.list_addresses() == expected, 40, interval=0.5)
        answer = server.list_addresses()
        log_line("curl:", {edge["ip"]: run_curl(cluster, edge) for edge in all_edges})
        status = get_cluster_status(cluster)
        log_line(
            "status:",
            status["severity"],
            [(edge["name"], edge["state"], edge["dns_state"]) for edge in status["edges"]],
        )
        log_line("the DNS server's /ready:", get_readiness(cluster, server.node))
    assert answer == expected, f"DNS answers {answer}; the healthy edges are {expected}"
