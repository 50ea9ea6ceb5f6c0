"""UPG-1: a process of a release before 0.5.0 is refused with the upgrade step, and its site loses nothing.

--0.2 and --0.4 start from that release instead of 0.3.0.
"""

import urllib.error
from pathlib import Path

import pytest

from regressions.support.case import ARGUMENTS
from regressions.support.cluster import BINARY, Cluster, get_release_binary, write_files
from regressions.support.commands import get_generation, install_binary, run_checked, upgrade_stopped_site
from regressions.support.http_client import fetch_when_available
from regressions.support.waiting import wait_until

INSTRUCTION = "must first upgrade every node to 0.5.0, or stop every node and then upgrade"


def get_old_binary():
    minor_version = ARGUMENTS[0].removeprefix("--0.") if ARGUMENTS else 3
    return get_release_binary(f"SPLITKEY_0_{minor_version}")


def restart_with_binary(cluster, node, binary):
    cluster.kill_node(node)
    install_binary(cluster, binary)
    cluster.start_node(node)


def has_logged_refusal(node, cause):
    def is_logged():
        return any(cause in line and INSTRUCTION in line for line in Path(node["log"]).read_text().splitlines())

    return wait_until(is_logged, 30)


@pytest.mark.bug("L38")
@pytest.mark.bug("L38", "--0.2")
@pytest.mark.bug("L800", "--0.4")
def test_origin_refuses_older_origins():
    with Cluster(3, 1, binary=get_old_binary()) as cluster:
        upgraded = cluster.origins[0]
        restart_with_binary(cluster, upgraded, BINARY)
        assert has_logged_refusal(upgraded, "origin-1 is refused because it runs a release before 0.5.0")
        install_binary(cluster, get_old_binary())
        cluster.publish_files({"file": b"confirmed"})
        with pytest.raises(urllib.error.HTTPError) as refusal:
            cluster.get_endpoint(upgraded, "/ready")
        assert INSTRUCTION in refusal.value.read().decode()
        # The refusal ends without a restart of that origin, once the others run release 0.5.0.
        for node in cluster.origins[1:] + cluster.edges:
            restart_with_binary(cluster, node, get_release_binary("SPLITKEY_0_5"))
        cluster.wait_until_ready(upgraded)
        assert fetch_when_available(cluster, "/file")[::2] == (200, b"confirmed")


@pytest.mark.bug("H92")
@pytest.mark.bug("H92", "--0.2")
@pytest.mark.bug("L800", "--0.4")
def test_origin_refuses_older_edge():
    with Cluster(binary=get_old_binary()) as cluster:
        restart_with_binary(cluster, cluster.origins[0], BINARY)
        assert has_logged_refusal(cluster.origins[0], "the edge runs a release before 0.5.0")
        upgrade_stopped_site(cluster, BINARY)
        assert fetch_when_available(cluster, "/hello.txt")[0] == 200


@pytest.mark.bug("H92")
@pytest.mark.bug("H92", "--0.2")
@pytest.mark.bug("L800", "--0.4")
def test_edge_reports_older_origin():
    with Cluster(binary=get_old_binary()) as cluster:
        restart_with_binary(cluster, cluster.edges[0], BINARY)
        assert has_logged_refusal(cluster.edges[0], "origin-0 runs an older release")


@pytest.mark.bug("H130")
def test_restart_refuses_older_process():
    with Cluster(binary=get_old_binary()) as cluster:
        install_binary(cluster, BINARY)
        for node in cluster.origins + cluster.edges:
            result = cluster.restart_node(node)
            assert result.returncode == 1 and INSTRUCTION in result.output, result.output
        assert fetch_when_available(cluster, "/hello.txt")[0] == 200
        install_binary(cluster, get_old_binary())
        run_checked(cluster, "history")


@pytest.mark.bug("L800", "--0.4")
def test_restart_refuses_older_origin():
    with Cluster(3, binary=get_old_binary()) as cluster:
        first, second, _ = cluster.origins
        install_binary(cluster, BINARY)
        result = cluster.restart_node(first)
        assert result.returncode == 1 and INSTRUCTION in result.output, result.output
        install_binary(cluster, get_release_binary("SPLITKEY_0_5"))
        for origin in (first, second):
            run_checked(cluster, "restart", config=origin["config"])
        # The third origin would be refused, so the second would be alone during the restart.
        install_binary(cluster, BINARY)
        result = cluster.restart_node(first)
        assert result.returncode == 1 and INSTRUCTION in result.output, result.output
        assert fetch_when_available(cluster, "/hello.txt")[0] == 200


@pytest.mark.bug("L800", "--0.4")
def test_older_commands_are_refused(deployed_cluster):
    cluster = deployed_cluster
    generation = get_generation(cluster)
    cluster.publish_files({"file": b"confirmed"})
    write_files(cluster.directory / "other", {"file": b"refused"})
    install_binary(cluster, get_old_binary())
    for command in [
        ("publish", cluster.directory / "other"),
        ("rollback", generation),
        ("remove", "/file", "--if-generation", generation),
    ]:
        result = cluster.run_command(*command)
        assert result.returncode == 1 and INSTRUCTION in result.stderr, result.output
    assert fetch_when_available(cluster, "/file")[::2] == (200, b"confirmed")
