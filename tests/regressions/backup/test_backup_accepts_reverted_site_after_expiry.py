"""BAK-3: `backup` accepts a reverted site once the backup's number has expired, and erases the only copy of a release.

Trigger: a sole origin's disk returns to a snapshot. The lost publish had replaced a file that had also been replaced before the
snapshot. Only another archive is published afterwards, until the generation with the backup's number expires.
Expected: `backup` still refuses, because the site has not replaced the file since, and serves an earlier version than the backup's.
Got: it takes the replacement before the snapshot for a later one, exits with 0 and deletes version 3.

--rewrite replaces the file once more on the reverted site.
--old-backup does so too, and uses release 0.3.0 for all but the last `backup`. That may then succeed, but must keep version 3
until its catalog is deleted.
--control leaves out the replacement before the snapshot.
"""

import shutil
import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import BINARY, KIB, Cluster, create_content, get_release_binary
from regressions.support.commands import erase_origins, run_checked, start_origins, upgrade_stopped_site

FILE_SIZE = 500 * KIB
SETTINGS = ("retained_generations=1", "minimum_retention=0s", "audit_interval=1s")


@pytest.mark.bug("L43")
@pytest.mark.bug("L43", "--rewrite")
@pytest.mark.bug("L43", "--old-backup")
def test_backup_accepts_reverted_site_after_expiry():
    binary = get_release_binary("SPLITKEY_0_3") if "--old-backup" in ARGUMENTS else BINARY
    with Cluster(origin_settings=[f"publishing.{setting}" for setting in SETTINGS], binary=binary) as cluster:
        origin = cluster.origins[0]
        backup, snapshot = cluster.directory / "backup", cluster.directory / "snapshot"
        for version in (2,) if IS_CONTROL else (1, 2):
            cluster.publish_files({"latest.iso": b"version %d" % version}, "--prefix", "/images")
        cluster.kill_node(origin)
        shutil.copytree(origin["data_directory"], snapshot, ignore=shutil.ignore_patterns("*.sock"))
        start_origins(cluster)
        cluster.publish_files({"latest.iso": create_content(3, FILE_SIZE)}, "--prefix", "/images")
        run_checked(cluster, "backup", backup)

        erase_origins(cluster)
        shutil.copytree(snapshot, origin["data_directory"])
        start_origins(cluster)
        require_condition(cluster.run_command("backup", backup).returncode == 1, "the first backup is not refused")
        if {"--rewrite", "--old-backup"} & set(ARGUMENTS) and not IS_CONTROL:
            time.sleep(3)  # The new node's date must exceed that of version 3.
            cluster.publish_files({"latest.iso": b"version 4"}, "--prefix", "/images")
            cluster.publish_files({"latest.iso": b"version 5"}, "--prefix", "/images")
        for index in range(3):
            cluster.publish_files({"timestamp": b"%d" % index}, "--prefix", "/status")
        time.sleep(5)
        if "--old-backup" in ARGUMENTS:
            upgrade_stopped_site(cluster, BINARY)
        result = cluster.run_command("backup", backup)
        has_content = any(backup.glob(f"blobs/??/*-{FILE_SIZE}"))
        if has_content and result.returncode == 0:
            for path in backup.glob("catalog.generation-*"):
                path.unlink()
            run_checked(cluster, "backup", backup)
            if any(backup.glob(f"blobs/??/*-{FILE_SIZE}")):
                pytest.fail("version 3 stays after its catalog was deleted")
    assert has_content, f"`backup` exited with {result.returncode}; version 3 is in the backup: {has_content}"
