"""BAK-6: a run keeps the previous catalog unless the site's log proves that it has had that state."""

import contextlib
import shutil
import sqlite3
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.commands import erase_origins, restore_site, run_checked, run_logged, start_origins

NETWORKS = ("198.51.100.0/24", "203.0.113.0/24")


@pytest.mark.bug("L608", "--twice")
def test_preserved_catalog_replaces_no_other(cluster):
    """Two lost histories end at the same generation."""
    scheduled, snapshot = cluster.directory / "scheduled", cluster.directory / "snapshot"
    run_checked(cluster, "backup", snapshot)
    for network in NETWORKS:
        run_checked(cluster, "block", network)
        run_checked(cluster, "backup", scheduled)
        restore_site(cluster, snapshot)
    run_checked(cluster, "backup", scheduled)
    restored_networks = []
    for path in sorted(scheduled.glob("catalog.generation-*")):
        path.replace(scheduled / "catalog")
        restore_site(cluster, scheduled)
        restored_networks += [network for network in NETWORKS if network in run_checked(cluster, "blocks").stdout]
    assert tuple(restored_networks) == NETWORKS


def test_restored_site_continues_its_backups_without_preserved_catalog(cluster):
    directories = [cluster.directory / name for name in ("weekly", "daily")]
    for directory in directories:
        cluster.publish_files({"version": directory.name.encode()})
        run_checked(cluster, "backup", directory)
    restore_site(cluster, directories[1])
    cluster.publish_files({"version": b"restored"})
    for directory in directories:
        assert run_checked(cluster, "backup", directory).stderr == ""
        assert not list(directory.glob("catalog.*"))


@pytest.mark.bug("L753")
def test_rehearsal_does_not_replace_backup_of_site(cluster):
    """The run exited with 0, and deleted what the rehearsal had taken down. --control names another directory."""
    backup, config = cluster.directory / "backup", Path(cluster.admin_config).with_name("rehearsal.toml")
    cluster.publish_files({"package": b"content"})
    run_checked(cluster, "backup", backup)
    erase_origins(cluster)
    run_checked(cluster, "restore", "--rehearsal", backup, config=cluster.origins[0]["config"])
    start_origins(cluster)
    config.write_text("rehearsal = true\n" + Path(cluster.admin_config).read_text())
    run_checked(cluster, "takedown", "/package", config=config)
    run_logged(cluster, "backup", cluster.directory / "other" if IS_CONTROL else backup, config=config)
    restore_site(cluster, backup)
    run_checked(cluster, "export", cluster.directory / "copy")
    assert (cluster.directory / "copy/package").exists()


@pytest.mark.bug("L754")
def test_verify_keeps_damaged_catalog_of_lost_history(cluster):
    """A read error, which may be transient, let `--verify` replace the only copy of a lost block.

    --control leaves out `--verify`.
    """
    scheduled, snapshot = cluster.directory / "scheduled", cluster.directory / "snapshot"
    cluster.publish_files({f"pool/package-{index}": b"old" for index in range(3000)})
    run_checked(cluster, "backup", snapshot)
    run_checked(cluster, "block", NETWORKS[0])
    run_checked(cluster, "backup", scheduled)
    restore_site(cluster, snapshot)
    shutil.copytree(scheduled / "pages-1", cluster.directory / "intact")
    with contextlib.closing(sqlite3.connect(scheduled / "pages-1/pages.sqlite")) as connection, connection:
        connection.execute("UPDATE pages SET record = zeroblob(500) WHERE instr(record, ?)", [b"package-77"])
    run_logged(cluster, "backup", scheduled, *["--verify"] * (not IS_CONTROL))
    shutil.rmtree(scheduled / "pages-1", ignore_errors=True)
    shutil.copytree(cluster.directory / "intact", scheduled / "pages-1")
    restore_site(cluster, scheduled)
    assert NETWORKS[0] in run_checked(cluster, "blocks").stdout
