"""AVL-7: in a fleet of over 32 edges, an edge kept its spare link to a rebooted origin for a minute.

Trigger: an origin whose link is idle loses its sockets without a FIN or RST, and starts again.
Expected, as in release 0.5.0: the edge has a new link within about 20 s.
Got: only after up to 60 s. If its first origin died meanwhile and no other link was alive, the edge reset its clients.
--control lets the origin's kernel close the connections.
"""

import re
import subprocess

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import DeployedCluster
from regressions.support.fleet_cluster import get_link_port, run_nft
from regressions.support.waiting import wait_until

EDGE_COUNT, WORKER_COUNT = 33, 4
# Just after the first probe of a TCP keep-alive of 60 s, so that its next one is over 50 s away.
MIN_SILENCE_MILLISECONDS = 65_000
RECONNECT_TIMEOUT = 45


def has_silent_links(cluster, edge, origin):
    """Whether `edge` has more long silent connections to `origin` than it has besides its relay links."""
    rows = subprocess.check_output(["ss", "-HOtinp", "state", "established", "dst", origin["link_address"]], text=True)
    pids = cluster.list_pids(edge)
    silences = [int(silence) for pid, silence in re.findall(r"pid=(\d+).* lastsnd:(\d+)", rows) if int(pid) in pids]
    return sum(silence > MIN_SILENCE_MILLISECONDS for silence in silences) >= WORKER_COUNT


def reboot_origin(cluster, origin):
    port = get_link_port(origin)
    rule = "" if IS_CONTROL else f"tcp sport {port} drop;"
    run_nft(f"table inet reboot {{ chain input {{ type filter hook input priority 0; {rule} }}; }}")
    cluster.kill_node(origin)
    subprocess.run(["ss", "--kill", "sport", "=", port], capture_output=True, check=True)
    rows = subprocess.check_output(["ss", "-Htn", "state", "fin-wait-1", "sport", "=", port], text=True)
    require_condition(not rows, f"the origin's sockets still exist: {rows}")
    run_nft("delete table inet reboot")
    cluster.start_node(origin)
    cluster.wait_until_ready(origin)


@pytest.mark.bug("H1140")
def test_spare_link_misses_reboot():
    with DeployedCluster(3, EDGE_COUNT, edge_settings=[f"relay.workers={WORKER_COUNT}"]) as cluster:
        edge, *other_edges = cluster.edges

        def has_links(origin, count):
            return cluster.sum_metrics(origin, "origin_open_links") >= count

        def find_spare_origin():
            return next((origin for origin in cluster.origins if has_silent_links(cluster, edge, origin)), None)

        is_linked = wait_until(lambda: all(has_links(own, EDGE_COUNT * WORKER_COUNT) for own in cluster.origins), 60)
        require_condition(is_linked, "not every worker has a link to every origin")
        # An origin counts every edge that has used its process.
        for other_edge in other_edges:
            cluster.kill_node(other_edge)
        origin = wait_until(find_spare_origin, 300, interval=0.5)
        require_condition(origin, "the edge pings every origin")
        reboot_origin(cluster, origin)
        assert wait_until(lambda: has_links(origin, WORKER_COUNT), RECONNECT_TIMEOUT, interval=0.5)
