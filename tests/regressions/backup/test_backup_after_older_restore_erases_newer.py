"""BAK-3 (a case of L10): after a restore from an older snapshot, the scheduled backup erases the newer one.

It is the same site with the same CA, so a fix of L10 that compares only a site identifier misses it.
--control runs the backup before the site has reached the backup's generation.
"""

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.commands import restore_site, run_checked
from regressions.support.http_client import fetch_when_available


@pytest.mark.bug("L30")
def test_backup_after_older_restore_erases_newer(cluster):
    directory, snapshot_directory = cluster.directory / "backup", cluster.directory / "snapshot"
    run_checked(cluster, "backup", snapshot_directory)
    cluster.publish_files({"only-copy": b"newer"})
    run_checked(cluster, "backup", directory)
    restore_site(cluster, snapshot_directory)
    if not IS_CONTROL:
        cluster.publish_files({"other": b"other"})
    exit_code = cluster.run_command("backup", directory).returncode
    restore_site(cluster, directory)
    status = fetch_when_available(cluster, "/only-copy")[0]
    assert status == 200, (
        f"`backup` exited with {exit_code}; restored from that directory, the newer file has status {status}"
    )
