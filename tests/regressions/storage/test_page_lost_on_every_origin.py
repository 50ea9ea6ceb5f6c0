"""CAT-3, REP-2, REP-12: a catalog page that every origin has lost costs only its paths.

Trigger: the page is damaged on every stopped origin, after an interrupted or a confirmed publish that reads it.
--control leaves the page intact.
"""

import shutil
from pathlib import Path

import pytest

from regressions.storage.test_catalog_on_disk import DAMAGED_PATH, FILES, PATHS, damage_page, publish_catalog
from regressions.storage.test_lost_page_of_expired_generation import delete_first_version_of_page
from regressions.storage.test_open_publish_loses_whole_catalog import create_slow_config, interrupt_publish
from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import MIB, create_content
from regressions.support.consensus import ConsensusCluster, DeployedConsensusCluster
from regressions.support.waiting import wait_until

# Its pages differ from those of DAMAGED_PATH.
OTHER_PATH = PATHS[0]


def restart_with_damage(cluster, deletes_blob_index=False):
    for origin in cluster.origins:
        cluster.kill_node(origin)
    for origin in cluster.origins:
        if not IS_CONTROL:
            damage_page(origin)
        if deletes_blob_index:
            shutil.rmtree(Path(origin["data_directory"], "catalog/blob-index"))
        cluster.start_node(origin)


def read_snapshots(cluster):
    return [Path(origin["data_directory"], "catalog/snapshot").read_bytes() for origin in cluster.origins]


def wait_for_new_snapshots(cluster, old_snapshots):
    return wait_until(lambda: not set(read_snapshots(cluster)) & set(old_snapshots), 90)


def fetch_file(cluster, path):
    return cluster.fetch_until_answered(f"/{path}", 30)[:2]


def purge_logs(cluster):
    for version in range(20):
        cluster.publish_files({f"{version}": b"small"}, "--prefix=/small")
    cluster.publish_files({f"{index:0200}": b"" for index in range(20_000)}, "--prefix=/filler")


@pytest.mark.bug("L611", "--later-commit")
def test_sole_origin_keeps_the_commits_after_a_discarded_publish():
    with ConsensusCluster() as cluster:
        publish_catalog(cluster)
        interrupt_publish(cluster)
        cluster.publish_files({"confirmed": b"confirmed"}, "--prefix=/later")
        restart_with_damage(cluster)
        assert fetch_file(cluster, "later/confirmed") == (200, b"confirmed")
        cluster.publish_files({"next": b"next"}, "--prefix=/later")
        cluster.restart_origins()
        assert fetch_file(cluster, "later/next") == (200, b"next")
        assert fetch_file(cluster, OTHER_PATH) == (200, FILES[OTHER_PATH])


@pytest.mark.bug("L611", "--three-origins")
def test_origins_publish_beside_an_open_publish_that_needs_the_page():
    with ConsensusCluster(3) as cluster:
        publish_catalog(cluster)
        cluster.admin_config = cluster.create_admin_config(cluster.origins[:1])
        interrupt_publish(cluster)
        old_snapshots = read_snapshots(cluster)
        cluster.publish_files({path.replace("lib", "new"): b"" for path in PATHS}, "--prefix=/other")

        def have_snapshots_ended_publish():
            snapshots = read_snapshots(cluster)
            return not set(snapshots) & set(old_snapshots) and max(map(len, snapshots)) < 50_000

        require_condition(wait_until(have_snapshots_ended_publish, 90), "no new snapshots")
        restart_with_damage(cluster)
        assert fetch_file(cluster, OTHER_PATH) == (200, FILES[OTHER_PATH])
        cluster.publish_files({"next": b"next"}, "--prefix=/later")
        assert fetch_file(cluster, "later/next") == (200, b"next")


@pytest.mark.bug("L770", xfail=True)
@pytest.mark.bug("L770", "--after-a-minute")
def test_start_does_not_need_the_page_that_a_confirmed_publish_has_replaced():
    """A start applies the log after the snapshot again. Only the periodic snapshot ends that need."""
    with ConsensusCluster() as cluster:
        publish_catalog(cluster)
        old_snapshots = read_snapshots(cluster)
        cluster.publish_files({"confirmed": b"confirmed", DAMAGED_PATH: b"new"})
        if "--after-a-minute" in ARGUMENTS:
            assert wait_for_new_snapshots(cluster, old_snapshots), "no snapshot has the publish"
        [origin] = cluster.origins
        cluster.kill_node(origin)
        if not IS_CONTROL:
            delete_first_version_of_page(origin)
        cluster.start_node(origin)
        assert fetch_file(cluster, "confirmed") == (200, b"confirmed")


@pytest.mark.bug("L940")
def test_publish_is_saved_beside_a_large_interrupted_publish():
    """While the snapshot had such a publish, which stays for 24 hours, no periodic snapshot was written."""
    with DeployedConsensusCluster() as cluster:
        [origin] = cluster.origins
        publish_catalog(cluster)
        if not IS_CONTROL:
            files = FILES | {"large": create_content("large", 100 * MIB)}
            process = cluster.start_publish(files, "--prefix=/interrupted", config=create_slow_config(cluster))
            require_condition(
                wait_until(lambda: len(*read_snapshots(cluster)) > MIB, 60), "no snapshot has the batches"
            )
            process.kill()
        cluster.publish_files({"confirmed": b"confirmed", DAMAGED_PATH: b"new"})
        wait_for_new_snapshots(cluster, read_snapshots(cluster))
        cluster.kill_node(origin)
        delete_first_version_of_page(origin)
        cluster.start_node(origin)
        assert fetch_file(cluster, "confirmed") == (200, b"confirmed")


@pytest.mark.bug("H771")
def test_empty_origin_catches_up():
    """Each transfer of the snapshot failed at the lost page."""
    with ConsensusCluster(3) as cluster:
        publish_catalog(cluster)
        purge_logs(cluster)
        origin = cluster.origins[2]
        cluster.attach_edge(cluster.edges[0], [origin])
        restart_with_damage(cluster)
        require_condition(fetch_file(cluster, OTHER_PATH)[0] == 200, "the site does not serve")
        cluster.kill_node(origin)
        shutil.rmtree(Path(origin["data_directory"], "catalog"))
        cluster.start_node(origin)
        assert fetch_file(cluster, OTHER_PATH) == (200, FILES[OTHER_PATH])
        assert cluster.fetch_path(f"/{DAMAGED_PATH}")[0] == (200 if IS_CONTROL else 503)


@pytest.mark.bug("H772", xfail=True)
def test_origin_without_blob_index_becomes_ready():
    """The index cannot be rebuilt, so the blob check that readiness and promotions wait for never ends."""
    with ConsensusCluster(3) as cluster:
        publish_catalog(cluster)
        paths = [Path(origin["data_directory"], "catalog/blob-index/checkpoint") for origin in cluster.origins]
        require_condition(wait_until(lambda: all(path.exists() for path in paths), 30), "no checkpoints")
        restart_with_damage(cluster, deletes_blob_index=True)
        require_condition(fetch_file(cluster, OTHER_PATH)[0] == 200, "the site does not serve")
        assert wait_until(lambda: all(map(cluster.is_ready, cluster.origins)), 20)
