"""DNS-2: a healthy edge is never named if its IP address once was an origin's, even by a newly started DNS server.

Trigger: origin-2 moves from 127.0.1.1 to another address and keeps its host name. edge-0 then gets 127.0.1.1, and a DNS
server starts.
Expected, as in release 0.3.0: it names all three edges.
Got: edge-0 is missing until every origin, and then every DNS server, has been restarted. `status` has no problem.
With --control, origin-2 first has 127.0.2.1.
"""

import re
import subprocess
import time

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import Cluster
from regressions.support.commands import get_cluster_status
from regressions.support.steering import DnsServer, StubResolver, assign_edge_addresses
from regressions.support.waiting import measure_wait_time

OLD_ADDRESS = "127.0.2.1" if IS_CONTROL else "127.0.1.1"
NEW_ADDRESS, HOST_NAME = "127.0.2.2", "origin-2.example.org"


@pytest.mark.bug("H59")
def test_former_origin_address_stays_excluded():
    with Cluster(origin_count=3, edge_count=3) as cluster:
        resolver = StubResolver(53, {(f"{HOST_NAME}.", "A"): [OLD_ADDRESS]})
        (cluster.directory / "resolv.conf").write_text("nameserver 127.0.0.1\n")
        subprocess.run(["mount", "--bind", cluster.directory / "resolv.conf", "/etc/resolv.conf"], check=True)
        moved_origin = cluster.origins[2]
        dev_address = moved_origin["link_address"]
        moved_origin["link_address"] = dev_address.replace("127.0.0.1", HOST_NAME)
        cluster.edit_config(moved_origin, r'link_address = "127.0.0.1', f'link_address = "{OLD_ADDRESS}')
        for node in cluster.origins + cluster.edges:
            cluster.kill_node(node)
            cluster.edit_config(node, re.escape(dev_address), moved_origin["link_address"])
        for origin in cluster.origins:
            cluster.start_node(origin)
        for origin in cluster.origins:
            cluster.wait_until_ready(origin)
        time.sleep(3)

        cluster.kill_node(moved_origin)
        resolver.records = {(f"{HOST_NAME}.", "A"): [NEW_ADDRESS]}
        cluster.edit_config(moved_origin, re.escape(OLD_ADDRESS), NEW_ADDRESS)
        cluster.start_node(moved_origin)
        cluster.wait_until_ready(moved_origin)
        assign_edge_addresses(cluster)
        server = DnsServer(cluster).start_server()
        measure_wait_time(lambda: len(server.list_addresses()) == 3, 20)
        answer, severity = server.list_addresses(), get_cluster_status(cluster)["severity"]
    assert len(answer) == 3, f"DNS answers {answer}; the severity is {severity}"
