"""BAK-3: `backup` accepts a site with an older history once publishes without changes have advanced its number.

Trigger: a sole origin's disk and the source tree return to a snapshot, as when their virtual machine is reverted. The scheduled
publish finds nothing to change, but takes the numbers of the lost generations. Then the scheduled backup runs.
Expected, as under 0.3.0: `backup` refuses "a site whose history lacks the backup's generation".
Got: it refuses at first, and after those publishes exits with 0 and deletes the only copy of the newer content.

--control leaves out the publishes without changes.
"""

import shutil

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import KIB, create_content, write_files
from regressions.support.commands import erase_origins, run_checked, start_origins

FILE_SIZE = 500 * KIB


@pytest.mark.bug("L37")
def test_unchanged_publishes_defeat_backup_check(cluster):
    origin = cluster.origins[0]
    source, backup, snapshot = (cluster.directory / name for name in ("source", "backup", "snapshot"))
    write_files(source, {"release-1": b"first"})
    run_checked(cluster, "publish", source)
    cluster.kill_node(origin)
    shutil.copytree(origin["data_directory"], snapshot, ignore=shutil.ignore_patterns("*.sock"))
    start_origins(cluster)
    cluster.publish_files({"release-2": create_content(2, FILE_SIZE)})
    run_checked(cluster, "backup", backup)

    erase_origins(cluster)
    shutil.copytree(snapshot, origin["data_directory"])
    start_origins(cluster)
    require_condition(cluster.run_command("backup", backup).returncode == 1, "the first backup is not refused")
    for _ in range(0 if IS_CONTROL else 3):
        run_checked(cluster, "publish", source)
    result = cluster.run_command("backup", backup)
    has_content = any(backup.glob(f"blobs/??/*-{FILE_SIZE}"))
    assert has_content, f"`backup` exited with {result.returncode}; release-2 is in the backup: {has_content}"
