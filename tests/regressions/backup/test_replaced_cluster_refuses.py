"""P3, PUB-1, REP-16: commands reach only the site, and a cluster that learns of its replacement answers nobody.

In each replacement here, the former majority keeps running and cannot reach the restored origin.
"""

import signal
from pathlib import Path

import pytest

from regressions.backup.test_command_confirms_at_other_cluster import replace_site, start_test_cluster
from regressions.support.case import require_condition
from regressions.support.cluster import write_files
from regressions.support.commands import run_checked
from regressions.support.consensus import ConsensusCluster
from regressions.support.identity import (
    TIMEOUT,
    count_responses,
    isolate_origins,
    publish_package,
    restart_edge,
    use_separate_credential,
    wait_for_content,
    wait_for_log,
)
from regressions.support.tcp_proxies import start_link
from regressions.support.waiting import wait_until


def assert_commands_fail(cluster, config, cause):
    """The commands that have no --timeout try for 20 s, so one of each kind of route stands for them."""
    for command, *arguments in (
        ("publish", cluster.directory / "source", "--timeout=1s"),
        ("takedown", "/package", "--yes", "--timeout=1s"),
        ("ls", "--timeout=1s"),
        ("origins remove", "origin-1"),
        ("revoke", cluster.edges[0]["name"], "--force"),
    ):
        result = cluster.run_command(command, *arguments, config=config)
        assert result.returncode == 1 and cause in result.output, f"{command}: {result.output}"


@pytest.mark.bug("L613", "--every-command")
def test_no_command_changes_a_test_cluster():
    """The credential got its record from its first publish, as those of release 0.5.0 do."""
    with ConsensusCluster(3) as cluster:
        publish_package(cluster, b"site")
        (spare,) = start_test_cluster(cluster)
        config = cluster.create_admin_config([spare])
        assert_commands_fail(cluster, config, "belongs to another cluster")
        assert "no origin that answers belongs to the site" in cluster.run_command("status", config=config).stderr
        # The test cluster is listed first.
        for _ in range(3):
            assert spare["name"] != cluster.list_origins()["reporter"]
            result = run_checked(cluster, "recover", "--accept-data-loss", "--replace-site")
            assert f"log of {spare['name']}" not in result.output
        wait_for_content(cluster, b"site")


@pytest.mark.bug("L613", "--only-publisher-knows")
def test_publisher_finds_a_distant_replacement_that_no_node_has_reported():
    with ConsensusCluster(3) as cluster:
        publish_package(cluster, b"old")
        run_checked(cluster, "enroll", "job", "--role=publisher", "--prefix=/", "--output", cluster.directory / "job")
        config, origin = cluster.directory / "job/admin.toml", cluster.origins[2]
        cluster.attach_edge(cluster.edges[0], [origin])
        replace_site(cluster)
        port = start_link(int(origin["link_address"].rsplit(":", 1)[1]), one_way_delay=0.05)
        config.write_text(config.read_text().replace(origin["link_address"], f"127.0.0.1:{port}"))
        write_files(cluster.directory / "source", {"package": b"new"})
        result = cluster.run_command("publish", cluster.directory / "source", config=config)
        assert result.returncode == 4 and "origin-0" in result.output, result.output
        publish_package(cluster, b"new", config)
        assert wait_until(lambda: set(count_responses(cluster)) == {b"new"}, TIMEOUT)


@pytest.mark.bug("W607", "--restart")
def test_replaced_cluster_refuses_until_the_operator_returns_to_it():
    """The only edge that has reached the replacement stops, as does the replacement. Then the former origins restart."""
    with ConsensusCluster(3, 2) as cluster:
        (*former_origins, origin), (edge, other_edge) = cluster.origins, cluster.edges
        publish_package(cluster, b"old")
        config = use_separate_credential(cluster.create_admin_config(former_origins))
        cluster.attach_edge(edge, former_origins)
        replace_site(cluster)
        assert wait_until(lambda: set(count_responses(cluster, edge, 2)) == {None}, TIMEOUT), "the edge still serves"
        for node in former_origins:
            path = Path(node["data_directory"], "catalog/replacement-1")
            require_condition(wait_until(path.exists, TIMEOUT), f"{path} was not written")
        for node in (other_edge, origin, *former_origins):
            cluster.kill_node(node)
        for node in former_origins:
            cluster.start_node(node)
        arguments = ["--without", origin["name"]]
        has_recovered = wait_until(
            lambda: cluster.run_command("recover", *arguments, config=config).returncode == 0, TIMEOUT, 0.5
        )
        require_condition(has_recovered, "the former origins did not recover")
        assert_commands_fail(cluster, config, "has been replaced")
        assert set(count_responses(cluster, edge, 2)) == {None}

        # An origin's credential still reads what the backup lacks.
        origin_config = Path(former_origins[0]["config"])
        credentials = origin_config.read_text().split("[credentials]")[1].split("\n[")[0]
        export_config = origin_config.with_name("export.toml")
        entry = f'name = "{former_origins[0]["name"]}"\naddress = "{former_origins[0]["link_address"]}"'
        export_config.write_text(f"[[origins]]\n{entry}\n[credentials]{credentials}")
        run_checked(cluster, "export", cluster.directory / "export", config=export_config)
        assert (cluster.directory / "export/package").read_bytes() == b"lost"

        run_checked(cluster, "recover", "--accept-data-loss", "--replace-site", config=config)
        wait_for_content(cluster, b"lost", edge)


@pytest.mark.bug("W607", "--one-origin-knows")
def test_replaced_origin_tells_the_other_members():
    """No edge reaches both the replacement and the origin that the first edge uses."""
    with ConsensusCluster(3, 2) as cluster:
        (first, second, origin), (edge, other_edge) = cluster.origins, cluster.edges
        publish_package(cluster, b"old")
        cluster.attach_edge(edge, [first])
        cluster.attach_edge(other_edge, [second, origin])
        replace_site(cluster)
        assert wait_until(lambda: set(count_responses(cluster, edge, 2)) == {None}, TIMEOUT), "the edge still serves"
        wait_for_log(first, "replaces this cluster")


@pytest.mark.bug("L613", "--silent-origin")
def test_silent_origin_fails_no_command_and_is_remembered():
    with ConsensusCluster(3) as cluster:
        cluster.signal_node(cluster.origins[2], signal.SIGSTOP)
        for content in (b"first", b"second"):
            publish_package(cluster, content)
        (path,) = (cluster.directory / "xdg/splitkey").glob("silent-origins-v1-*")
        assert cluster.origins[2]["name"] in path.read_text()


@pytest.mark.bug("W790", xfail=True)
def test_edge_that_reaches_no_informed_node_serves_no_replaced_file():
    with ConsensusCluster(3) as cluster:
        (*former_origins, origin), (edge,) = cluster.origins, cluster.edges
        publish_package(cluster, b"old")
        cluster.attach_edge(edge, former_origins)
        replace_site(cluster)
        publish_package(cluster, b"new", cluster.create_admin_config([origin]))
        assert wait_until(lambda: b"lost" not in count_responses(cluster), 10), "the edge serves the replaced file"


@pytest.mark.bug("W791", xfail=True)
def test_edge_without_record_refuses_a_test_cluster_on_most_listed_origins():
    with ConsensusCluster(3) as cluster:
        (_, *spares), (edge,) = cluster.origins, cluster.edges
        publish_package(cluster, b"site")
        for spare in spares:
            run_checked(cluster, "origins remove", spare["name"])
        config = use_separate_credential(isolate_origins(cluster, spares))
        for spare in spares:
            cluster.start_node(spare)
        run_checked(cluster, "bootstrap", "--first", config=config)
        publish_package(cluster, b"test", config)
        cluster.kill_node(edge)
        Path(edge["config"]).with_name("edge.cluster-1").unlink()
        restart_edge(cluster, edge, erases_disk=True)
        require_condition(
            wait_until(lambda: set(count_responses(cluster)) != {None}, TIMEOUT), "the edge serves nothing"
        )
        assert b"test" not in count_responses(cluster)
