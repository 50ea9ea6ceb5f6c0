"""`splitkey edges list`, `drain`, `undrain` and `weight`."""

import collections
import json

from regressions.support.cluster import BINARY, MIB, Cluster, create_content, get_release_binary
from regressions.support.commands import (
    crash_and_start_origins,
    get_cluster_status,
    install_binary,
    run_checked,
)
from regressions.support.http_client import SlowDownload
from regressions.support.steering import DnsServer, assign_edge_addresses
from regressions.support.waiting import wait_until

TIMEOUT = 60


def list_edges(cluster):
    result = cluster.run_command("edges list", "--json")
    assert result.returncode == 0, result.output
    return {edge["name"]: edge for edge in json.loads(result.stdout)}


def start_steering(cluster):
    """The edges keep listening on 127.0.0.1 too, where the clients of the tests connect."""
    assign_edge_addresses(cluster)
    for edge in cluster.edges:
        cluster.edit_config(edge, r'https_address = ".*:', 'https_address = "0.0.0.0:')
        cluster.kill_node(edge)
        cluster.start_node(edge)
    server = DnsServer(cluster).start_server()
    server.wait_for_edges(cluster.edges)
    return server


def test_drained_edge_leaves_dns_and_finishes_its_download():
    with Cluster(origin_count=3, edge_count=3) as cluster:
        content, (edge, *others) = create_content("image", 40 * MIB), cluster.edges
        cluster.publish_files({"/image": content})
        server = start_steering(cluster)
        download = SlowDownload(cluster, edge, "/image", content)
        run_checked(cluster, "edges drain", edge["name"])
        server.wait_for_edges(others)
        listed = list_edges(cluster)[edge["name"]]
        assert (listed["state"], listed["drained"]) == ("draining", True) and listed["open_connections"] >= 1
        assert f"Drained: {edge['name']}" in cluster.run_command("status").stdout
        assert download.outcome is None and download.finish_download() == "ok"

        # Neither the edge nor the origins lose the drain with their memory.
        cluster.kill_node(edge)
        crash_and_start_origins(cluster)
        cluster.start_node(edge)
        cluster.wait_until_ready(edge)
        assert wait_until(lambda: all(address["healthy"] for address in server.list_edges()), TIMEOUT)
        server.wait_for_edges(others)

        for other in others:
            result = cluster.run_command("edges drain", other["name"])
        assert "No other edge is up" in result.stdout
        server.wait_for_edges(cluster.edges)
        run_checked(cluster, "edges undrain", edge["name"])
        server.wait_for_edges([edge])


def test_answers_follow_the_weights():
    with Cluster(edge_count=3) as cluster:
        server = start_steering(cluster)
        for edge, weight in zip(cluster.edges, (500, 400)):
            run_checked(cluster, "edges weight", edge["name"], weight)
        assert wait_until(lambda: [edge["weight"] for edge in server.list_edges()] == [500, 400, 100], TIMEOUT)
        assert [edge["weight"] for edge in list_edges(cluster).values()] == [500, 400, 100]
        shares = collections.Counter()
        for answer in (server.list_addresses() for _ in range(2000)):
            shares.update({address: 1 / len(answer) / 2000 for address in answer})
        # This is ten standard deviations.
        assert all(abs(shares[edge["ip"]] - share) < 0.04 for edge, share in zip(cluster.edges, (0.5, 0.4, 0.1))), (
            shares
        )


def test_mistakes_change_nothing(cluster):
    name = cluster.edges[0]["name"]
    for command, arguments, exit_code in [
        ("edges drain", ["mistyped"], 1),
        ("edges weight", ["mistyped", 5], 1),
        ("edges weight", [name, 0], 2),
        ("edges weight", [name, 10_001], 2),
    ]:
        assert cluster.run_command(command, *arguments).returncode == exit_code
    assert [(edge["name"], edge["weight"], edge["drained"]) for edge in list_edges(cluster).values()] == [
        (name, 100, False)
    ]


def test_edge_that_never_connected_differs_from_one_that_is_down(cluster):
    for name in ("early", "unused"):
        run_checked(cluster, "enroll", name, "--address", "127.0.0.1:4430", "--output", cluster.directory / name)
    edge = {
        "name": "early",
        "role": "edge",
        "config": cluster.directory / "early/edge.toml",
        "log": cluster.directory / "early.log",
        "process_groups": [],
    }
    cluster.edit_config(edge, "/var/lib/splitkey/edge", "data")
    assert [edge["name"] for edge in get_cluster_status(cluster)["never_connected_edges"]] == ["early", "unused"]
    cluster.start_node(edge)
    origin_log = cluster.origins[0]["log"]
    assert wait_until(lambda: "early" in read_first_connections(origin_log), TIMEOUT)
    cluster.kill_node(edge)
    crash_and_start_origins(cluster)
    assert [edge["name"] for edge in get_cluster_status(cluster)["never_connected_edges"]] == ["unused"]
    edges = list_edges(cluster)
    assert (edges["early"]["state"], edges["unused"]["state"]) == ("down", "enrolled")
    run_checked(cluster, "revoke", "unused")
    assert "unused" not in list_edges(cluster) and "Never connected" not in cluster.run_command("status").stdout


def read_first_connections(log):
    with open(log) as file:
        return "".join(line for line in file if "connected for the first time" in line)


def test_edges_and_dns_of_release_0_5_honour_a_drain():
    with Cluster(origin_count=3, edge_count=3, binary=get_release_binary("SPLITKEY_0_5")) as cluster:
        server, name = start_steering(cluster), cluster.edges[0]["name"]
        install_binary(cluster, BINARY)
        for origin in cluster.origins:
            assert [edge["state"] for edge in list_edges(cluster).values()] == ["up"] * 3
            run_checked(cluster, "restart", config=origin["config"])
        run_checked(cluster, "edges drain", name)
        server.wait_for_edges(cluster.edges[1:])
        run_checked(cluster, "edges undrain", name)
        server.wait_for_edges(cluster.edges)
