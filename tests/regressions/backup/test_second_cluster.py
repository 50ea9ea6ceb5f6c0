"""P3, REP-2, CRED-2, AVL-7: a second cluster under the site's CA, on a machine that the site lists, must not harm the site."""

import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest

from regressions.support.case import ARGUMENTS, require_condition
from regressions.support.cluster import MIB, create_content, find_serving_origin, write_files
from regressions.support.commands import run_checked
from regressions.support.consensus import ConsensusCluster
from regressions.support.http_client import SlowDownload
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
    wait_for_record,
)
from regressions.support.waiting import wait_until


def start_rehearsal(cluster, origin, backup_directory):
    """Returns the rehearsal's admin.toml."""
    config = isolate_origins(cluster, [origin])
    config.write_text("rehearsal = true\n" + config.read_text())
    run_checked(cluster, "restore", "--rehearsal", backup_directory, config=origin["config"])
    start_nodes(cluster, [origin])
    return config


def start_edge_before_site(cluster, members, erases_disk=False):
    """Restarts the edge so that `members` answer it 3 s later than any other origin."""
    for member in members:
        cluster.signal_node(member, signal.SIGSTOP)
    restart_edge(cluster, cluster.edges[0], erases_disk)
    time.sleep(3)
    for member in members:
        cluster.signal_node(member, signal.SIGCONT)


def has_only_content(cluster, expected, timeout):
    return wait_until(lambda: set(count_responses(cluster)) == {expected}, timeout)


@pytest.mark.bug("H190")
def test_site_recovers_beside_a_rehearsal_at_a_members_address():
    """To the site, that member has lost its disk. The rehearsal's quorum was taken for the site's."""
    with ConsensusCluster(3) as cluster:
        *members, spare = cluster.origins
        config = start_rehearsal(cluster, spare, back_up_old_package(cluster))
        for member in members:
            cluster.kill_node(member)
        for member in members:
            cluster.start_node(member)
        wait_for_content(cluster, b"new")
        publish_package(cluster, b"newer")
        wait_for_content(cluster, b"newer")
        run_checked(cluster, "export", cluster.directory / "export", config=config)
        assert (cluster.directory / "export/package").read_bytes() == b"old"


@pytest.mark.bug("H191")
def test_revocation_in_a_rehearsal_ends_with_its_catalog():
    """The machine returns to the site as `origins list` says: its catalog directory is moved away."""
    with ConsensusCluster(3) as cluster:
        member, _, spare = cluster.origins
        original_config = Path(spare["config"]).read_text()
        config = start_rehearsal(cluster, spare, back_up_old_package(cluster))
        for node in (member, cluster.edges[0]):
            run_checked(cluster, "revoke", node["name"], "--force", config=config)
        cluster.stop_node(spare)
        shutil.rmtree(Path(spare["data_directory"], "catalog"))
        Path(spare["config"]).write_text(original_config)
        cluster.start_node(spare)
        assert wait_until(lambda: cluster.is_ready(spare), TIMEOUT), "the origin did not rejoin"
        cluster.attach_edge(cluster.edges[0], [spare])
        wait_for_content(cluster, b"new")


@pytest.mark.bug("X90")
@pytest.mark.bug("X92", "--offline", xfail=True)
def test_revoked_origin_cannot_replace_the_site():
    """Its thief declares a replacement, and answers a restarted edge before the site's list of revocations arrives.

    With --offline the edge is stopped during the revocation.
    """
    with ConsensusCluster(2) as cluster:
        (member, stolen), (edge,) = cluster.origins, cluster.edges
        publish_package(cluster, b"site")
        wait_for_record(edge)
        is_offline = "--offline" in ARGUMENTS
        if is_offline:
            cluster.kill_node(edge)
        run_checked(cluster, "origins remove", stolen["name"])
        run_checked(cluster, "revoke", stolen["name"], "--force")
        config = use_separate_credential(isolate_origins(cluster, [stolen]))
        cluster.start_node(stolen)
        run_checked(cluster, "bootstrap", "--replace-site", config=config)
        publish_package(cluster, b"forged", config)
        if not is_offline:
            record_path = Path(edge["data_directory"], "cluster-1")
            wait_until(lambda: stolen["name"].encode() in record_path.read_bytes(), 20)
        start_edge_before_site(cluster, [member])
        timeout = 8 if is_offline else TIMEOUT
        assert has_only_content(cluster, b"site", timeout), f"the edge serves {dict(count_responses(cluster))}"


@pytest.mark.bug("W130")
@pytest.mark.bug("W7", "--keep-record")
def test_started_edge_prefers_the_site_to_a_test_cluster():
    """The test cluster runs on a removed machine that edge.toml still lists, and answers first.

    With --keep-record the edge keeps its disk, and the test cluster revokes the site's origins.
    """
    keeps_record = "--keep-record" in ARGUMENTS
    with ConsensusCluster(3) as cluster:
        *members, spare = cluster.origins
        publish_package(cluster, b"site")
        run_checked(cluster, "origins remove", spare["name"])
        config = use_separate_credential(isolate_origins(cluster, [spare]))
        cluster.start_node(spare)
        run_checked(cluster, "bootstrap", "--first", config=config)
        publish_package(cluster, b"test", config)
        for member in members if keeps_record else ():
            run_checked(cluster, "revoke", member["name"], "--force", config=config)
        wait_for_record(cluster.edges[0])
        start_edge_before_site(cluster, members, erases_disk=not keeps_record)
        assert has_only_content(cluster, b"site", TIMEOUT if keeps_record else 8), (
            f"the edge serves {dict(count_responses(cluster))}"
        )


@pytest.mark.bug("W130", "--enrolled")
def test_enrolled_edge_knows_the_site_before_its_first_start():
    with ConsensusCluster(3) as cluster:
        *members, spare = cluster.origins
        (edge,) = cluster.edges
        publish_package(cluster, b"site")
        run_checked(cluster, "bootstrap")
        run_checked(cluster, "origins remove", spare["name"])
        config = isolate_origins(cluster, [spare])
        cluster.start_node(spare)
        result = run_checked(cluster, "bootstrap", "--first", config=config)
        assert "will not name this cluster" in result.output
        publish_package(cluster, b"test", use_separate_credential(config))
        cluster.kill_node(edge)
        output_directory = cluster.directory / "enrolled"
        run_checked(cluster, "enroll", "new", "--region=r", "--address=127.0.0.1", "--output", output_directory)
        shutil.copy(output_directory / "edge.cluster-1", Path(edge["config"]).parent)
        start_edge_before_site(cluster, members, erases_disk=True)
        assert has_only_content(cluster, b"site", TIMEOUT), f"the edge serves {dict(count_responses(cluster))}"


@pytest.mark.bug("W7", "--test-cluster-copy")
def test_copy_in_a_test_cluster_confirms_no_publish():
    """It runs at a voter's address, and deletes what its own catalog lacks. Another voter's disk is full."""
    with ConsensusCluster(3) as cluster:
        first, full, spare = cluster.origins
        blob_directory = Path(full["data_directory"], "blobs")
        cluster.kill_node(full)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8m", "tmpfs", blob_directory], check=True)
        start_nodes(cluster, [full])
        test_config = isolate_origins(cluster, [spare])
        cluster.start_node(spare)
        run_checked(cluster, "bootstrap", "--first", config=test_config)
        write_files(cluster.directory / "large", {"image": create_content("image", 16 * MIB)})
        config = cluster.create_admin_config([first])
        result = cluster.run_command("publish", cluster.directory / "large", "--timeout=5s", config=config)
        assert result.returncode == 1, f"only {first['name']} can have the file, but: {result.output}"


@pytest.mark.bug("L100")
def test_replaced_majority_confirms_no_publish():
    """It was only unreachable when a backup was restored on the third origin, and admin.toml lists all three."""
    with ConsensusCluster(3) as cluster:
        *old_origins, origin = cluster.origins
        backup_directory = back_up_old_package(cluster)
        isolate_origins(cluster, [origin])
        run_checked(cluster, "restore", "--replace-site", backup_directory, config=origin["config"])
        start_nodes(cluster, [origin])
        require_condition(has_only_content(cluster, b"old", TIMEOUT), "the edge does not follow the replacement")
        wait_until(lambda: any("refusing publishes" in Path(old["log"]).read_text() for old in old_origins), 20)
        write_files(cluster.directory / "source", {"package": b"confirmed"})
        config = cluster.create_admin_config(old_origins)
        result = cluster.run_command("publish", cluster.directory / "source", "--timeout=2s", config=config)
        assert result.returncode == 1, f"the edge serves {dict(count_responses(cluster))} after: {result.output}"
        assert "has been replaced" in result.output, result.output
        run_checked(cluster, "recover", "--accept-data-loss", "--replace-site", config=config)
        publish_package(cluster, b"returned", config)
        assert has_only_content(cluster, b"returned", TIMEOUT)


@pytest.mark.bug("W7", "--epoch-change")
def test_new_epoch_cuts_no_download_and_needs_no_record_file():
    """The second edge's record is a directory, so it can be neither read nor replaced."""
    image = create_content("image", 40 * MIB)
    with ConsensusCluster(3, 2, origin_settings=["tagging.min_takeover_size=8MiB"]) as cluster:
        cluster.publish_files({"image": image, "package": b"site"})
        wait_for_record(cluster.edges[1])
        cluster.kill_node(cluster.edges[1])
        record_path = Path(cluster.edges[1]["data_directory"], "cluster-1")
        record_path.unlink()
        record_path.mkdir()
        start_nodes(cluster, cluster.edges[1:])
        downloads = [SlowDownload(cluster, edge, "/image", image) for edge in cluster.edges * 3]
        for options in ([], ["--replace-site"]):
            run_checked(cluster, "recover", "--accept-data-loss", *options)
            for edge in cluster.edges:
                wait_for_content(cluster, b"site", edge)
        cluster.kill_node(find_serving_origin(cluster))
        assert {download.finish_download() for download in downloads} == {"ok"}
