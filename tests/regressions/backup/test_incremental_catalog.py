"""BAK-1: a later backup downloads only the catalog's changed pages, and every kept copy restores.

Trigger: 20,000 paths, a backup, a snapshot of it made of hard links, one changed file, and another backup.
"""

import contextlib
import os
import shutil
import sqlite3

import pytest

from regressions.storage.test_catalog_on_disk import (
    DAMAGED_PATH,
    SETTINGS,
    find_wrong_responses,
    is_listing_complete,
    publish_catalog,
)
from regressions.support.case import require_condition
from regressions.support.cluster import Cluster
from regressions.support.commands import erase_origins, run_checked, start_origins
from regressions.support.http_client import fetch_responses
from regressions.support.waiting import wait_until


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def run_restore(cluster, directory):
    if os.path.exists(cluster.origins[0]["data_directory"]):
        erase_origins(cluster)
    return cluster.run_command("restore", "--replace-site", directory, config=cluster.origins[0]["config"])


def check_site(cluster, expected_version):
    start_origins(cluster)
    assert wait_until(lambda: fetch_responses(cluster, ["/version"]) == [(200, expected_version)], 60)
    assert find_wrong_responses(cluster) == {}
    assert is_listing_complete(cluster, 3)


def count_page_reads(cluster):
    """The metric is updated each second, so this waits until it is stable."""
    counts = []

    def is_stable():
        counts.append(cluster.sum_metrics(cluster.origins[0], "page_reads"))
        return len(counts) > 3 and counts[-1] == counts[-4]

    require_condition(wait_until(is_stable, 60, 1), "the origin has stopped reading pages")
    return counts[-1]


@pytest.mark.bug("X22", "--incremental-backup")
def test_backup_downloads_only_changed_pages():
    with Cluster(origin_settings=SETTINGS) as cluster:
        backup, snapshot = cluster.directory / "backup", cluster.directory / "snapshot"
        publish_catalog(cluster)
        read_counts = []
        for version in (b"1", b"2"):
            cluster.publish_files({"version": version})
            earlier_count = count_page_reads(cluster)
            run_checked(cluster, "backup", backup)
            read_counts.append(count_page_reads(cluster) - earlier_count)
            if version == b"1":
                shutil.copytree(backup, snapshot, copy_function=os.link)
                snapshot_files = read_files(snapshot)
        assert read_counts[0] > 700 and read_counts[1] < 10, read_counts
        assert read_files(snapshot) == snapshot_files
        for directory, version in ((snapshot, b"1"), (backup, b"2")):
            result = run_restore(cluster, directory)
            assert result.returncode == 0, result.output
            check_site(cluster, version)


@pytest.mark.bug("X22", "--damaged-backup-page")
def test_damaged_page_of_a_backup_is_refused_and_replaced():
    with Cluster(origin_settings=SETTINGS) as cluster:
        backup, damaged_copy = cluster.directory / "backup", cluster.directory / "damaged"
        publish_catalog(cluster)
        cluster.publish_files({"version": b"1"})
        run_checked(cluster, "backup", backup)
        with contextlib.closing(sqlite3.connect(backup / "pages-1/pages.sqlite")) as connection, connection:
            statement = "UPDATE pages SET record = zeroblob(500) WHERE instr(record, ?)"
            require_condition(connection.execute(statement, [os.path.basename(DAMAGED_PATH).encode()]).rowcount, "")
        shutil.copytree(backup, damaged_copy)
        blobs = read_files(backup / "blobs")
        result = cluster.run_command("backup", backup)
        assert result.returncode == 1 and "backup --verify" in result.output, result.output
        assert read_files(backup / "blobs") == blobs
        run_checked(cluster, "backup", backup, "--verify")
        assert [path.name for path in backup.glob("pages-*")] == ["pages-2"]

        result = run_restore(cluster, damaged_copy)
        assert result.returncode == 1 and "is damaged" in result.output, result.output
        result = run_restore(cluster, backup)
        assert result.returncode == 0, result.output
        check_site(cluster, b"1")
