"""PUB-3, REP-4 (L17): after the restore of a backup that 0.3.0 wrote, a lost generation's number is used again.

Trigger: the backup has catalog format 3, so the commit of `restore --takedown` is numbered without the skip of format 4.
Expected: a job that is based on the lost generation fails with `--if-generation`.
Got: it exits with 0, because the takedown has that number.

--control writes the backup with the new release.
"""

import pytest

from regressions.support.case import IS_CONTROL, log_line
from regressions.support.cluster import BINARY, Cluster, get_release_binary, write_files
from regressions.support.commands import restore_site, run_checked, upgrade_edges


@pytest.mark.bug("L17")
def test_restore_of_old_backup_reuses_generation():
    with Cluster(binary=BINARY if IS_CONTROL else get_release_binary("SPLITKEY_0_3")) as cluster:
        backup_directory, source = cluster.directory / "backup", cluster.directory / "source"
        cluster.publish_files({"Release": b"1", "leaked": b"leaked"})
        run_checked(cluster, "backup", backup_directory)
        lost_generation = cluster.publish_files({"Release": b"2"}).stdout.split()[1]
        cluster.kill_node(cluster.origins[0])
        upgrade_edges(cluster, BINARY)
        restore_site(cluster, backup_directory, "--takedown", "/leaked")
        write_files(source, {"Release": b"3"})
        result = cluster.run_command("publish", source, "--if-generation", lost_generation)
        log_line(cluster.run_command("history").output)
    assert result.returncode == 3, f"--if-generation {lost_generation} (lost) exited with {result.returncode}"
