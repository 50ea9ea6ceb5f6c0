"""REP-12: an origin with a damaged catalog catches up.

Trigger: the leader's snapshot has an open publication, and every page has changed since. An origin that has the
snapshot's pages loses its snapshot file, and their records are damaged. --control leaves the records intact.
Bug: the peers looked for the pages only in their current state, so each transfer of the snapshot failed.
"""

import contextlib
import signal
import sqlite3
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, create_content
from regressions.support.commands import run_checked
from regressions.support.consensus import ConsensusCluster
from regressions.support.waiting import wait_until

SETTINGS = ["publishing.minimum_retention=0s", "publishing.retained_generations=1", "publishing.audit_interval=200ms"]


def create_files(content):
    return {f"pool/package-{index:04}": content for index in range(500)}


@pytest.mark.bug("H400")
def test_origin_installs_a_snapshot_whose_pages_it_cannot_read():
    with ConsensusCluster(3, 1, origin_settings=SETTINGS) as cluster:
        leader = cluster.find_leader()
        follower = next(origin for origin in cluster.origins if origin is not leader)
        cluster.admin_config = cluster.create_admin_config([leader])
        catalog_directory = Path(follower["data_directory"], "catalog")

        def has_partial_upload():
            paths = Path(leader["data_directory"], "blobs").rglob("*")
            with contextlib.suppress(FileNotFoundError):
                return any(path.is_file() and path.stat().st_size > 20 * MIB for path in paths)

        cluster.publish_files(create_files(b"first"), "--delete")
        publisher = cluster.start_publish({"pool/package-0250x": create_content("image", 200 * MIB)})
        require_condition(wait_until(has_partial_upload, 60, 0.005), "the upload has begun")
        publisher.send_signal(signal.SIGSTOP)
        require_condition(publisher.poll() is None, "the publication is open")
        for _ in range(60):
            cluster.publish_files({f"filler/{index:04}{'x' * 200}": b"" for index in range(200)})
            run_checked(cluster, "remove", "/filler")
            if Path(leader["data_directory"], "catalog/snapshot").exists():
                break
        publisher.send_signal(signal.SIGINT)
        publisher.send_signal(signal.SIGCONT)
        publisher.wait()
        for content in (b"second", b"third", b"fourth"):
            cluster.publish_files(create_files(content), "--delete")

        cluster.kill_node(follower)
        cluster.erase_disk(follower)
        cluster.start_node(follower)
        cluster.wait_until_ready(follower)
        require_condition(wait_until((catalog_directory / "snapshot").exists, 30), "the follower has the snapshot")
        cluster.kill_node(follower)
        (catalog_directory / "snapshot").unlink()
        if not IS_CONTROL:
            with contextlib.closing(sqlite3.connect(catalog_directory / "pages-1/pages.sqlite")) as database, database:
                statement = "UPDATE pages SET record = zeroblob(500) WHERE instr(record, 'package-0250')"
                require_condition(database.execute(statement).rowcount > 0, "a page has the path")
        cluster.start_node(follower)
        assert wait_until(lambda: cluster.is_ready(follower), 30), "the origin does not catch up"
