"""P3, REP-16: in a large fleet, most edges serve a replaced cluster for up to two minutes after its replacement has confirmed a publish.

Trigger: a site of 7 origins keeps running. A backup is restored with `--replace-site` on one of its machines, which all
edges list and reach. That origin waits 8 s for the replacement's second origin, a new machine. The 12 edges count as
a large fleet, as more than 32 do by default.
Expected: 15 s after the replacement has confirmed a publish, no edge serves the file that it replaced.
Got: the edges whose three contacts are in the former cluster serve it with status 200, until their visit of that origin.

--control keeps the default of `control.max_full_mesh_edges`, so that the edges count as a small fleet.
"""

import time

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.commands import run_checked
from regressions.support.fleet_cluster import FleetCluster
from regressions.support.identity import isolate_origins, publish_package
from regressions.support.waiting import wait_until

EDGE_SETTINGS = [] if IS_CONTROL else ["control.max_full_mesh_edges=0"]
TIMEOUT = 15


def remove_from_site(cluster, origin):
    """Leaves `origin` as a machine that no node of the site lists."""
    run_checked(cluster, "origins remove", origin["name"])
    cluster.kill_node(origin)
    for edge in cluster.edges:
        cluster.kill_node(edge)
        cluster.delete_origin_entry(edge["config"], origin["name"])
        cluster.start_node(edge)
    for edge in cluster.edges:
        cluster.wait_until_ready(edge)


@pytest.mark.bug("W612")
def test_large_fleet_serves_replaced_cluster():
    with FleetCluster(8, 12, edge_settings=EDGE_SETTINGS) as cluster:
        restored_origin, new_origin = cluster.origins[-2:]
        remove_from_site(cluster, new_origin)
        publish_package(cluster, b"old")
        run_checked(cluster, "backup", cluster.directory / "backup")

        config = isolate_origins(cluster, [restored_origin, new_origin])
        run_checked(
            cluster, "restore", "--replace-site", cluster.directory / "backup", config=restored_origin["config"]
        )
        cluster.start_node(restored_origin)
        time.sleep(8)
        cluster.start_node(new_origin)
        for origin in (restored_origin, new_origin):
            cluster.wait_until_ready(origin)
        publish_package(cluster, b"new", config)

        wait_until(lambda: b"old" not in cluster.fetch_from_all_edges("/package"), TIMEOUT, 0.5)
        stale_edges = cluster.fetch_from_all_edges("/package").get(b"old", [])
        assert not stale_edges, f"{TIMEOUT} s after the publish, {len(stale_edges)} of 12 edges serve the replaced file"
