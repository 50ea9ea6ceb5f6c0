"""AVL-6: after its origins have rebooted, an idle edge resets the next client, although they are ready again.

Trigger: all origins lose their sockets without a FIN or RST, as in a power loss, and are back within 20 s. The edge has
no client meanwhile.
Expected: new connections are served from about 2 s after the outage's end.
Got: 4 s after the origins were ready, each edge reset its first client. Only that client's handshake showed it that
the links were gone, and it did not wait the 50 ms that new links took.

--control lets the origins' kernel close the connections.
"""

import subprocess
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.commands import start_origins
from regressions.support.consensus import DeployedConsensusCluster
from regressions.support.fleet_cluster import get_link_port, run_nft

RECOVERY_SECONDS = 4


def reboot_origins(cluster):
    ports = [get_link_port(origin) for origin in cluster.origins]
    rule = "" if IS_CONTROL else f"tcp sport {{ {', '.join(ports)} }} drop;"
    run_nft(f"table inet reboot {{ chain input {{ type filter hook input priority 0; {rule} }}; }}")
    for origin in cluster.origins:
        cluster.kill_node(origin)
    for port in ports:
        subprocess.run(["ss", "--kill", "sport", "=", port], capture_output=True, check=True)
        rows = subprocess.check_output(["ss", "-Htn", "state", "fin-wait-1", "sport", "=", port], text=True)
        require_condition(not rows, f"the origin's sockets still exist: {rows}")
    run_nft("delete table inet reboot")
    start_origins(cluster)


@pytest.mark.bug("H1301")
def test_idle_edge_resets_client_after_reboot():
    with DeployedConsensusCluster(3, 3) as cluster:

        def fetch_statuses():
            return [cluster.fetch_path("/hello.txt", edge)[0] for edge in cluster.edges]

        require_condition(fetch_statuses() == [200] * 3, "an edge does not serve before the reboot")
        # A link that has had a client is pinged once more after 2 s.
        time.sleep(3)
        reboot_origins(cluster)
        time.sleep(RECOVERY_SECONDS)
        assert fetch_statuses() == [200] * 3, "status 0 is a failed connection"
