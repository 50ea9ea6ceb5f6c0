"""P3, BAK-5, CRED-4: edges and DNS servers follow one cluster, and leave it only for one that replaces the site.

Release 0.4.0 guessed the site from the origins' names, so each scenario here ended in old content or in an outage.
"""

import json
import re
import shutil
from pathlib import Path

import pytest

from regressions.support.case import ARGUMENTS, require_condition
from regressions.support.cluster import BINARY, get_release_binary
from regressions.support.commands import get_cluster_status, install_binary, restore_site, run_checked
from regressions.support.consensus import ConsensusCluster
from regressions.support.identity import (
    TIMEOUT,
    back_up_old_package,
    count_responses,
    isolate_origins,
    publish_package,
    restart_edge,
    start_nodes,
    use_separate_credential,
    wait_for_content,
    wait_for_log,
    wait_for_mismatch,
    wait_for_record,
)
from regressions.support.steering import DnsServer, assign_edge_addresses
from regressions.support.waiting import wait_until


@pytest.mark.bug("W7")
def test_rehearsal_at_a_members_address_serves_no_edge_and_no_publisher():
    """The machine was never removed, so every configuration lists it. One edge is new, and one runs release 0.5.0."""
    with ConsensusCluster(3, 3) as cluster:
        spare = cluster.origins[2]
        _, new_edge, old_edge = cluster.edges
        backup_directory = back_up_old_package(cluster)
        site_id = get_cluster_status(cluster)["identity"]["id"]
        config = isolate_origins(cluster, [spare])
        usage = cluster.run_command("restore", backup_directory, config=spare["config"])
        assert usage.returncode == 2 and "--rehearsal" in usage.output and "--replace-site" in usage.output
        run_checked(cluster, "restore", "--rehearsal", backup_directory, config=spare["config"])
        start_nodes(cluster, [spare])

        restart_edge(cluster, new_edge, erases_disk=True)
        install_binary(cluster, get_release_binary("SPLITKEY_0_5"))
        restart_edge(cluster, old_edge, erases_disk=True)
        cluster.wait_until_ready(old_edge)
        install_binary(cluster, BINARY)
        for version in (b"newer", b"newest"):
            publish_package(cluster, version)
            for edge in cluster.edges:
                wait_for_content(cluster, version, edge)

        refusal = cluster.run_command("publish", cluster.directory / "source", "--timeout=1s", config=config)
        assert refusal.returncode == 1 and "rehearsal = true" in refusal.output, refusal.output
        config.write_text("rehearsal = true\n" + config.read_text())
        run_checked(cluster, "export", cluster.directory / "export", config=config)
        assert (cluster.directory / "export/package").read_bytes() == b"old"
        identity = json.loads(run_checked(cluster, "status", "--json", config=config).stdout)["identity"]
        assert identity["is_rehearsal"] and identity["id"] != site_id, identity
        promotion = cluster.run_command("recover", "--accept-data-loss", "--replace-site", config=config)
        assert promotion.returncode == 1 and "a rehearsal cannot replace the site" in promotion.output

        # A copy there must not count toward the site's majority.
        files = (path for path in Path(spare["data_directory"], "blobs").rglob("*") if path.is_file())
        assert not any(b"newest" in path.read_bytes() for path in files)


@pytest.mark.bug("W7")
def test_rehearsal_on_several_origins_replicates_its_files():
    with ConsensusCluster(3) as cluster:
        backup_directory = back_up_old_package(cluster)
        isolate_origins(cluster, cluster.origins)
        run_checked(cluster, "restore", "--rehearsal", backup_directory, config=cluster.origins[0]["config"])
        start_nodes(cluster, cluster.origins)
        config = cluster.create_admin_config(cluster.origins[1:])
        config.write_text("rehearsal = true\n" + config.read_text())
        require_condition(
            wait_until(lambda: "learner" not in cluster.run_command("origins list", config=config).output, TIMEOUT),
            "the rehearsal's origins got no votes",
        )
        cluster.kill_node(cluster.origins[0])
        run_checked(cluster, "export", cluster.directory / "export", config=config)
        assert (cluster.directory / "export/package").read_bytes() == b"old"
        assert set(count_responses(cluster)) == {None}


@pytest.mark.bug("W7")
def test_new_cluster_is_refused_until_it_replaces_the_site():
    """`status` and `doctor` must say why no client is served."""
    with ConsensusCluster(1) as cluster:
        (origin,), (edge,) = cluster.origins, cluster.edges
        wait_for_record(edge)
        site_id = get_cluster_status(cluster)["identity"]["id"]
        isolate_origins(cluster, [origin])
        cluster.start_node(origin)
        run_checked(cluster, "bootstrap")
        publish_package(cluster, b"other", use_separate_credential(cluster.create_admin_config([origin])))
        run_checked(cluster, "recover", "--accept-data-loss")
        assert set(count_responses(cluster)) == {None}
        restart_edge(cluster, edge)

        problem = wait_for_mismatch(cluster)
        assert problem["subject"] == edge["name"] and site_id in problem["message"], problem
        assert "--replace-site" in problem["action"]
        assert set(count_responses(cluster)) == {None}
        for config in (edge["config"], cluster.admin_config):
            doctor = cluster.run_command("doctor", "--resolver=127.0.0.1:1", config=config)
            assert doctor.returncode == 1 and site_id in doctor.output, doctor.output

        run_checked(cluster, "recover", "--accept-data-loss", "--replace-site")
        wait_for_content(cluster, b"other")
        assert wait_until(lambda: "cluster_refused" not in str(get_cluster_status(cluster)["problems"]), TIMEOUT)


@pytest.mark.bug("H48")
def test_replacement_is_followed_after_downtime_and_the_old_cluster_never_again():
    """One edge is stopped during the replacement. The replaced majority then returns, and the edges restart."""
    with ConsensusCluster(3, 2) as cluster:
        *old_origins, origin = cluster.origins
        backup_directory = back_up_old_package(cluster)
        identity = get_cluster_status(cluster)["identity"]
        for node in [*old_origins, cluster.edges[1]]:
            cluster.kill_node(node)
        config = isolate_origins(cluster, [origin])
        run_checked(cluster, "restore", "--replace-site", backup_directory, config=origin["config"])
        start_nodes(cluster, [origin, cluster.edges[1]])
        publish_package(cluster, b"restored", config)
        replacement = json.loads(run_checked(cluster, "status", "--json", config=config).stdout)["identity"]
        assert replacement["id"] == identity["id"] and replacement["epoch"] > identity["epoch"]
        for edge in cluster.edges:
            wait_for_content(cluster, b"restored", edge)
            wait_for_log(edge, f"(epoch {replacement['epoch']})")

        cluster.kill_node(origin)
        old_config = cluster.create_admin_config(old_origins)
        for old_origin in old_origins:
            cluster.start_node(old_origin)
        options = ["--without", origin["name"], "--accept-data-loss"]
        has_recovered = wait_until(
            lambda: cluster.run_command("recover", *options, config=old_config).returncode == 0, TIMEOUT, 0.5
        )
        require_condition(has_recovered, "the old origins did not recover")
        restart_edge(cluster, cluster.edges[0])
        assert "replaced" in wait_for_mismatch(cluster, old_config)["message"]
        for edge in cluster.edges:
            assert set(count_responses(cluster, edge)) == {None}
        for old_origin in old_origins:
            cluster.kill_node(old_origin)
        start_nodes(cluster, [origin])
        for edge in cluster.edges:
            wait_for_content(cluster, b"restored", edge)


@pytest.mark.bug("H48")
def test_dns_server_follows_only_a_replacement():
    with ConsensusCluster(2) as cluster:
        (member, spare), (edge,) = cluster.origins, cluster.edges
        assign_edge_addresses(cluster)
        server = DnsServer(cluster).start_server()
        backup_directory = back_up_old_package(cluster)
        run_checked(cluster, "origins remove", spare["name"])
        server.wait_for_edges([edge])
        config = use_separate_credential(isolate_origins(cluster, [spare]))
        cluster.start_node(spare)
        run_checked(cluster, "bootstrap", "--first", config=config)
        run_checked(cluster, "revoke", edge["name"], "--force", config=config)

        for node in (member, server.node):
            cluster.kill_node(node)
        server.start_server()
        wait_for_log(server.node, "belongs to another cluster")
        isolate_origins(cluster, [spare])
        run_checked(cluster, "restore", "--replace-site", backup_directory, config=spare["config"])
        start_nodes(cluster, [spare])
        assert wait_until(lambda: server.list_addresses() == [edge["ip"]], TIMEOUT), server.list_edges()


@pytest.mark.bug("H95")
def test_replaced_majority_is_not_left_out_without_an_operator():
    """The origins that a restore declared lost were running, and have confirmed publishes since."""
    with ConsensusCluster(3) as cluster:
        origin, *others = cluster.origins
        backup_directory = back_up_old_package(cluster)
        original_config = Path(origin["config"]).read_text()
        cluster.kill_node(cluster.edges[0])
        isolate_origins(cluster, [origin])
        run_checked(cluster, "restore", "--replace-site", backup_directory, config=origin["config"])
        start_nodes(cluster, [origin])
        cluster.kill_node(origin)
        Path(origin["config"]).write_text(original_config)
        publish_package(cluster, b"confirmed")
        for other in others:
            cluster.kill_node(other)
        for node in cluster.origins + cluster.edges:
            cluster.start_node(node)
        assert wait_until(lambda: "have diverged" in (cluster.list_origins()["problem"] or ""), TIMEOUT)
        assert set(count_responses(cluster, count=2)) == {None}


@pytest.mark.bug("L9")
def test_rolled_back_sole_origin_is_refused_until_the_loss_is_accepted():
    with ConsensusCluster(1) as cluster:
        (origin,), (edge,), image = cluster.origins, cluster.edges, cluster.directory / "image"
        publish_package(cluster, b"old")
        wait_for_record(edge)
        record_path = Path(edge["data_directory"], "cluster-1")
        cluster.kill_node(origin)
        shutil.copytree(origin["data_directory"], image)
        record = record_path.read_bytes()
        start_nodes(cluster, [origin])
        publish_package(cluster, b"new")
        require_condition(wait_until(lambda: record_path.read_bytes() != record, TIMEOUT), "the record is unchanged")
        cluster.kill_node(origin)
        cluster.erase_disk(origin)
        shutil.copytree(image, origin["data_directory"])
        start_nodes(cluster, [origin])
        assert set(count_responses(cluster)) == {None}
        assert "earlier time" in wait_for_mismatch(cluster)["message"]
        run_checked(cluster, "recover", "--accept-data-loss")
        wait_for_content(cluster, b"old")


@pytest.mark.bug("W7", "--edges-first")
@pytest.mark.bug("W7", "--origins-first")
def test_upgraded_site_gets_an_identity_and_refuses_its_old_disks():
    """A machine image from before the upgrade also has the old program, which checks no identity."""
    old_binary = get_release_binary("SPLITKEY_0_4")
    with ConsensusCluster(2, binary=old_binary) as cluster:
        (edge,) = cluster.edges
        backup_directory = back_up_old_package(cluster)
        for origin in cluster.origins:
            cluster.kill_node(origin)
        for origin in cluster.origins:
            shutil.copytree(origin["data_directory"], cluster.directory / origin["name"])
        start_nodes(cluster, cluster.origins)
        for binary in (get_release_binary("SPLITKEY_0_5"), BINARY):
            install_binary(cluster, binary)
            for node in [edge, *cluster.origins] if "--edges-first" in ARGUMENTS else [*cluster.origins, edge]:
                run_checked(cluster, "restart", config=node["config"])
                publish_package(cluster, node["name"].encode())
                wait_for_content(cluster, node["name"].encode())
        wait_for_record(edge)

        install_binary(cluster, old_binary)
        for origin in cluster.origins:
            cluster.kill_node(origin)
        for origin in cluster.origins:
            cluster.erase_disk(origin)
            shutil.copytree(cluster.directory / origin["name"], origin["data_directory"])
        start_nodes(cluster, cluster.origins)
        wait_for_log(cluster.origins[0], "unknown link protocol")
        assert set(count_responses(cluster, count=5)) == {None}

        install_binary(cluster, BINARY)
        restore_site(cluster, backup_directory)
        wait_for_content(cluster, b"old")


@pytest.mark.bug("H80", "SPLITKEY_0_3")
@pytest.mark.bug("H80", "SPLITKEY_0_4")
def test_backup_without_an_identity_replaces_the_site_repeatedly():
    with ConsensusCluster(1, binary=get_release_binary(ARGUMENTS[0])) as cluster:
        backup_directory = back_up_old_package(cluster)
        install_binary(cluster, BINARY)
        restart_edge(cluster, cluster.edges[0])
        for _ in range(2):
            restore_site(cluster, backup_directory)
            wait_for_content(cluster, b"old")
            wait_for_log(cluster.edges[0], get_cluster_status(cluster)["identity"]["id"])
            publish_package(cluster, b"lost")


@pytest.mark.bug("H48")
def test_epoch_in_the_future_is_overcome_with_the_epoch_that_status_prints():
    with ConsensusCluster(1) as cluster:
        backup_directory = back_up_old_package(cluster)
        options = ["--accept-data-loss", "--replace-site"]
        run_checked(cluster, "recover", *options, "--after-epoch", 2**52)
        wait_for_log(cluster.edges[0], f"(epoch {2**52 + 1})")
        restore_site(cluster, backup_directory)
        epoch = re.search(r"follows cluster \w+ \(epoch (\d+)\)", wait_for_mismatch(cluster)["message"])[1]
        assert set(count_responses(cluster)) == {None}
        run_checked(cluster, "recover", *options, "--after-epoch", epoch)
        wait_for_content(cluster, b"old")


@pytest.mark.bug("H95")
def test_forced_recovery_ignores_the_longer_log_of_another_cluster():
    with ConsensusCluster(4) as cluster:
        survivor, *lost_origins, spare = cluster.origins
        publish_package(cluster, b"site")
        run_checked(cluster, "origins remove", spare["name"])
        for origin in [survivor, *lost_origins]:
            cluster.delete_origin_entry(origin["config"], spare["name"])
        site_config = cluster.create_admin_config([survivor])
        config = use_separate_credential(isolate_origins(cluster, [spare]))
        cluster.start_node(spare)
        run_checked(cluster, "bootstrap", "--first", config=config)

        def get_log_index(config):
            origins = json.loads(run_checked(cluster, "origins list", "--json", config=config).stdout)["origins"]
            return max(origin["last_log_index"] or 0 for origin in origins if origin["role"] != "nonmember")

        while (index := get_log_index(config)) <= get_log_index(site_config):
            publish_package(cluster, b"%d" % index, config)
        kinds = [problem["kind"] for problem in get_cluster_status(cluster)["problems"]]
        assert "other_cluster" in kinds, kinds
        for origin in lost_origins:
            cluster.kill_node(origin)
        names = ",".join(origin["name"] for origin in lost_origins)
        result = cluster.run_command("recover", "--without", names, "--accept-data-loss")
        assert result.returncode == 0 and f"log of {survivor['name']}" in result.output, result.output
        wait_for_content(cluster, b"site")
