"""DNS-3, DNS-7, OPS-3: an edge that missed a CA rotation stays in DNS, stalls uncached downloads, and cannot be drained.

Trigger: one of three edges gets the new CA's certificate after `trust`, but no new credential before `finish`, like a
company's edge whose operator is late. Its relay links stay open, and origins refuse its heartbeats and fills. Clients
keep downloading one large file that it has cached, so the test downloads use that file.
Expected: DNS leaves the edge out, at the latest about 3 s after `splitkey edges drain`.
Got: probes and test downloads pass, `/ready` is 200, and DNS keeps naming the edge, which `status` calls down. Each file
that it has not cached gets status 200 and no body. The drain has no effect, because origins apply it only to heartbeats.
--control gives the edge its new credential in time. --no-drain leaves out the drain.
"""

import http.client
import threading
import time
from pathlib import Path

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, log_line, require_condition
from regressions.support.cluster import MIB, Cluster, create_content
from regressions.support.commands import run_checked
from regressions.support.http_client import fetch_path
from regressions.support.steering import DnsServer, assign_edge_addresses, get_readiness
from regressions.support.waiting import wait_until


def start_steering(cluster):
    """The edges keep listening on 127.0.0.1 too, where the clients connect."""
    assign_edge_addresses(cluster)
    for edge in cluster.edges:
        cluster.edit_config(edge, r'https_address = ".*:', 'https_address = "0.0.0.0:')
        cluster.kill_node(edge)
        cluster.start_node(edge)
    server = DnsServer(cluster).start_server()
    server.wait_for_edges(cluster.edges)
    return server


def rotate_authority(cluster, server, late_edge):
    paths = [Path(late_edge["config"]).with_name(name) for name in ("edge.pem", "edge.key")] if late_edge else []
    old_contents = {path: path.read_bytes() for path in paths}
    for step in ("trust", "reissue", "finish"):
        run_checked(cluster, "rotate-ca", step)
        for path, content in old_contents.items():
            path.write_bytes(content)
        for node in (*cluster.origins, *cluster.edges, server.node):
            if step == "trust" or node is not late_edge:
                run_checked(cluster, "reload", config=node["config"])
        time.sleep(1)


def fetch_outcome(cluster, edge, path):
    try:
        return fetch_path(cluster, path, edge=edge, timeout=5)[0]
    except (OSError, http.client.HTTPException) as error:
        return type(error).__name__


@pytest.mark.bug("H642")
@pytest.mark.bug("H642", "--no-drain")
def test_edge_without_heartbeats_stays_in_dns():
    with Cluster(origin_count=3, edge_count=3) as cluster:
        edge, server, stop_event = cluster.edges[0], start_steering(cluster), threading.Event()
        cluster.publish_files({"image": create_content("image", 4 * MIB)})
        require_condition(fetch_outcome(cluster, edge, "/image") == 200, "the edge does not serve the image")

        def download_image():
            while not stop_event.wait(0.5):
                fetch_outcome(cluster, edge, "/image")

        threading.Thread(target=download_image, daemon=True).start()
        rotate_authority(cluster, server, None if IS_CONTROL else edge)
        cluster.publish_files({f"package-{index}": create_content(index, 3 * MIB) for index in range(5)})
        outcomes = [fetch_outcome(cluster, edge, f"/package-{index}") for index in range(5)]
        log_line(
            f"new files got {outcomes}; /ready is {get_readiness(cluster, edge)}; DNS has {server.list_addresses()}"
        )
        if IS_CONTROL or "--no-drain" not in ARGUMENTS:
            run_checked(cluster, "edges drain", edge["name"])
        has_left = wait_until(lambda: edge["ip"] not in server.list_addresses(), 15)
        stop_event.set()
        assert IS_CONTROL or wait_until(lambda: get_readiness(cluster, edge)[0] == 503, 30), "the edge stays ready"
        log_line(cluster.run_command("edges list").output)
        assert has_left, f"15 s after its drain, DNS still names the edge, at which new files got {outcomes}"
