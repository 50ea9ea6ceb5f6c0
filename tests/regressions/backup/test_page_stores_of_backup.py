"""BAK-1, BAK-3: the page stores of a backup on other file systems, and those of preserved or damaged catalogs."""

import contextlib
import shutil
import sqlite3
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from regressions.backup.test_backup_reuses_damaged_page import damage_page_without_names
from regressions.support.bucket import BucketCluster, S3Server
from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import BINARY, Cluster, get_release_binary
from regressions.support.commands import run_checked, upgrade_stopped_site
from regressions.support.http_client import fetch_when_available
from regressions.support.waiting import wait_until

FILES = {f"pool/package-{index}": b"old" for index in range(3000)}
PROMPT_EXPIRY = [f"publishing.{key}" for key in ("retained_generations=1", "minimum_retention=0s", "audit_interval=1s")]


@contextlib.contextmanager
def mount_directory(command: list[str | Path], mount_point: Path) -> Iterator[Path]:
    mount_point.mkdir()
    subprocess.run([*command, mount_point], check=True)
    try:
        yield mount_point
    finally:
        subprocess.run(["umount", "-l", mount_point], check=True)


def expire_current_generation(cluster: Cluster) -> None:
    for version in (b"2", b"3"):
        cluster.publish_files({"version": version})
    has_expired = wait_until(lambda: len(run_checked(cluster, "history").stdout.splitlines()) == 2, 60)
    require_condition(has_expired, "only the last generation is retained")


@pytest.mark.bug("L540")
def test_catalog_only_backup_preserves_catalog_without_proof_of_descent() -> None:
    """It replaced that catalog, although the site may have lost its generation.

    A catalog of release 0.3.0 stands for one that precedes 16,384 commits and a restore. --control keeps the content.
    """
    options = {"origin_settings": PROMPT_EXPIRY, "is_configured": False, "binary": get_release_binary("SPLITKEY_0_3")}
    with S3Server() as server, BucketCluster(server, 1, **options) as cluster:
        backup = cluster.directory / "backup"
        cluster.publish_files({"version": b"1"})
        run_checked(cluster, "backup", backup)
        previous_catalog = (backup / "catalog").read_bytes()
        expire_current_generation(cluster)
        cluster.add_store_table(cluster.origins[0])
        upgrade_stopped_site(cluster, BINARY)
        has_moved = wait_until(lambda: cluster.run_command("store move", "bucket").returncode == 0, 90, 1)
        require_condition(has_moved, "the content is in the bucket")
        if not IS_CONTROL:
            shutil.rmtree(backup / "blobs")
        result = run_checked(cluster, "backup", backup, *["--catalog-only"] * (not IS_CONTROL))
        assert [path.read_bytes() for path in backup.glob("catalog.generation-*")] == [previous_catalog]
        assert "catalog.generation-" in result.stderr, result.output


@pytest.mark.bug("B541", "-wal")
@pytest.mark.bug("B541", "-shm")
def test_read_only_copy_without_auxiliary_file_is_restored(cluster: Cluster) -> None:
    """Archivers often exclude SQLite's log and its index, and `sqlite3` deletes both. `restore` reported damage."""
    backup = cluster.directory / "backup"
    cluster.publish_files(FILES)
    run_checked(cluster, "backup", backup)
    for suffix in [] if IS_CONTROL else ARGUMENTS:
        (backup / f"pages-1/pages.sqlite{suffix}").unlink(missing_ok=suffix == "-shm")
    origin = cluster.origins[0]
    cluster.kill_node(origin)
    shutil.rmtree(origin["data_directory"])
    with mount_directory(["mount", "-o", "bind,ro", backup], cluster.directory / "read-only") as directory:
        result = cluster.run_command("restore", "--replace-site", directory, config=origin["config"])
    assert result.returncode == 0, result.output
    cluster.start_node(origin)
    assert fetch_when_available(cluster, "/pool/package-2999")[::2] == (200, b"old")


@pytest.mark.bug("B542")
def test_refused_verification_leaves_no_page_store() -> None:
    """Each refused run left another copy of the site's whole catalog."""
    with Cluster(origin_settings=PROMPT_EXPIRY) as cluster:
        backup = cluster.directory / "backup"
        cluster.publish_files(FILES | {"version": b"1"})
        run_checked(cluster, "backup", backup)
        expire_current_generation(cluster)
        with contextlib.closing(sqlite3.connect(backup / "pages-1/pages.sqlite")) as connection, connection:
            connection.execute("UPDATE pages SET record = zeroblob(500) WHERE instr(record, ?)", [b"package-77"])
        for _ in range(0 if IS_CONTROL else 2):
            result = cluster.run_command("backup", backup, "--verify")
            require_condition("content that this site lacks" in result.output, result.output)
        assert [path.name for path in backup.glob("pages-*")] == ["pages-1"]


@pytest.mark.bug("B543")
def test_damaged_page_of_preserved_catalog_is_reported() -> None:
    """`backup --verify` read only its trees, and exited with 0 although `restore` would refuse that catalog."""
    with Cluster(origin_settings=PROMPT_EXPIRY) as cluster:
        backup = cluster.directory / "backup"
        cluster.publish_files(FILES)
        cluster.publish_files({"version": b"1"}, "--delete", "--max-delete", len(FILES) + 1)
        run_checked(cluster, "backup", backup)
        shutil.copy(backup / "catalog", backup / "catalog.generation-3")
        if not IS_CONTROL:
            damage_page_without_names(backup)
        result = cluster.run_command("backup", backup, "--verify")
    assert ('catalog.generation-3" is unreadable' in result.output) != IS_CONTROL, result.output
    assert result.returncode == (0 if IS_CONTROL else 1)


@pytest.mark.bug("B544")
def test_backup_is_written_without_shared_memory_mappings(cluster: Cluster) -> None:
    """SQLite maps the log's index, which FUSE refuses with `direct_io`. Release 0.4.0 wrote such a backup."""
    server_directory, transport = cluster.directory / "server", cluster.directory / "transport"
    server_program = shutil.which("sftp-server", path="/usr/lib/openssh:/usr/libexec/openssh:/usr/lib/ssh")
    require_condition(server_program, "sftp-server is not installed")
    server_directory.mkdir()
    transport.write_text(f"#!/bin/sh\nexec {server_program}\n")
    transport.chmod(0o755)
    options = f"ssh_command={transport}" + ",direct_io" * (not IS_CONTROL)
    cluster.publish_files(FILES)
    with mount_directory(
        ["sshfs", "-o", options, f"localhost:{server_directory}"], cluster.directory / "mount"
    ) as path:
        result = cluster.run_command("backup", path / "backup")
    assert result.returncode == 0, result.output
