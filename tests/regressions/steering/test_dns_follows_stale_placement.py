"""CRED-3, DNS-2: DNS keeps an edge's former address while an origin that missed `edges set` is cut off from the quorum.

Trigger: `origin-0` loses the other two origins, but still gets heartbeats and answers the DNS server. The site's only edge
then gets another public address without a restart, as behind NAT, and the site runs `splitkey edges set`.
Expected: DNS names the new address, as the majority has it and its probes pass.
Got: DNS names only the former address, which is dead, and never probes the new one.
--control has no partition.
"""

import subprocess
import time

import pytest

from regressions.support.case import IS_CONTROL, log_line
from regressions.support.commands import run_checked
from regressions.support.consensus import ConsensusCluster, set_link
from regressions.support.steering import DnsServer, assign_edge_addresses

NEW_IP = "127.0.1.9"


@pytest.mark.bug("B631", xfail=True)
def test_dns_follows_stale_placement():
    with ConsensusCluster(origin_count=3) as cluster:
        edge, (isolated_origin, *other_origins) = cluster.edges[0], cluster.origins
        proxies = cluster.route_through_proxies()
        cluster.restart_origins()
        assign_edge_addresses(cluster)
        cluster.edit_config(edge, r'https_address = ".*:', 'https_address = "0.0.0.0:')
        cluster.kill_node(edge)
        cluster.start_node(edge)
        # Unlike those of `enroll` and `edge join`, the certificates of `splitkey dev` bind no address.
        run_checked(cluster, "edges set", edge["name"], "--address", f"{edge['ip']}:{edge['port']}")
        server = DnsServer(cluster).start_server()
        server.wait_for_edges([edge])
        for origin in other_origins:
            set_link(proxies, isolated_origin, origin, is_up=IS_CONTROL)
        time.sleep(4)
        address, admin_config = f"{NEW_IP}:{edge['port']}", cluster.create_admin_config(other_origins)
        run_checked(cluster, "edges set", edge["name"], "--address", address, config=admin_config)
        subprocess.run(["iptables", "-A", "OUTPUT", "-d", edge["ip"], "-j", "REJECT"], check=True)
        time.sleep(10)
        answers = []
        for _ in range(10):
            answers += server.list_addresses() or ["none"]
            time.sleep(0.5)
        log_line([(entry["address"], entry["healthy"], entry["error"]) for entry in server.list_edges()])
        assert set(answers) == {NEW_IP}, f"10 to 15 s after the move to {NEW_IP}, DNS answered {answers}"
