"""PUB-30, PUB-9: the rsync job without marks publishes too little or too much of what its list does not name."""

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, log_line, require_condition
from regressions.support.cluster import BINARY, get_release_binary, write_files
from regressions.support.commands import get_generation, restore_site, run_checked
from regressions.support.http_client import fetch_when_available
from regressions.support.rsync_job import RsyncJob


def run_job(job, *rsync_options):
    exit_code, output = job.run(rsync_options=["--delete", *rsync_options], publish_options=[])
    log_line(output)
    require_condition(exit_code == 0, output)


def get_statuses(cluster, *paths):
    return [fetch_when_available(cluster, f"/debian/{path}")[0] for path in paths]


@pytest.mark.bug("W1120")
def test_directory_becomes_public_after_full_publish(deployed_cluster, tmp_path):
    """A private directory arrives in a run whose publish fails. The operator runs a full publish and deletes the list.
    When the directory became public, the job published it without its files. --control runs release 0.5.0's command.
    """
    cluster, job = deployed_cluster, RsyncJob(deployed_cluster, f"{tmp_path}/", has_marks=False)
    if IS_CONTROL:
        cluster.program = get_release_binary("SPLITKEY_0_5")
    write_files(tmp_path, {"index": b"1"})
    run_job(job)
    write_files(tmp_path, {"release/images/image": b"image"})
    (tmp_path / "release").chmod(0o750)
    require_condition(job.run(publish_options=["--if-generation=1"])[0] == 3, "the publish has not failed")
    run_checked(cluster, "publish", job.source, "--prefix=/debian", "--delete")
    job.list_path.unlink()
    (tmp_path / "release").chmod(0o755)
    run_job(job)
    assert get_statuses(cluster, "release/images/image") == [200]


@pytest.mark.bug("W1121")
@pytest.mark.bug("W1121", "--omit-dir-times")
def test_first_list_after_upgrade_keeps_removal(deployed_cluster, tmp_path):
    """rsync adds a file to a directory that `remove` has withdrawn. Without a record of the private directories, the
    job published all its files again. --control keeps release 0.5.0's command.
    """
    cluster, job = deployed_cluster, RsyncJob(deployed_cluster, f"{tmp_path}/", has_marks=False)
    cluster.program = get_release_binary("SPLITKEY_0_5")
    options = {"--omit-dir-times"}.intersection(ARGUMENTS)
    write_files(tmp_path, dict.fromkeys(["index", "removed/old"], b"1"))
    run_job(job, *options)
    run_checked(cluster, "remove", "/debian/removed")
    if not IS_CONTROL:
        cluster.program = BINARY
    write_files(tmp_path, {"removed/new": b"new"})
    run_job(job, *options)
    assert get_statuses(cluster, "removed/new", "removed/old") == [200, 404]


@pytest.mark.bug("W1122", "--rollback")
@pytest.mark.bug("W1122", "--restore")
def test_repeated_write_keeps_removal_of_parent(deployed_cluster, tmp_path):
    """A rollback or a restore undoes the job's new files. Commands then remove one parent and replace another by a
    file. The next run published both directories again. --control runs release 0.5.0's command.
    """
    cluster, job = deployed_cluster, RsyncJob(deployed_cluster, f"{tmp_path}/", has_marks=False)
    write_files(tmp_path, dict.fromkeys(["index", "removed/old", "replaced/old", "kept/old"], b"1"))
    run_job(job)
    generation = get_generation(cluster)
    run_checked(cluster, "backup", cluster.directory / "backup")
    write_files(tmp_path, dict.fromkeys(["removed/a/new", "replaced/new", "kept/a/new"], b"new"))
    run_job(job)
    if "--restore" in ARGUMENTS:
        restore_site(cluster, cluster.directory / "backup")
    else:
        run_checked(cluster, "rollback", generation, "--prefix=/debian")
    run_checked(cluster, "remove", "/debian/removed", "/debian/replaced")
    cluster.publish_files({"replaced": b"local"}, "--prefix=/debian")
    if IS_CONTROL:
        cluster.program = get_release_binary("SPLITKEY_0_5")
    write_files(tmp_path, {"index": b"22"})
    run_job(job)
    assert get_statuses(cluster, "removed/a/new", "removed/", "replaced/new", "replaced") == [404, 404, 404, 200]
    assert IS_CONTROL or get_statuses(cluster, "kept/a/new") == [200]


@pytest.mark.bug("W1124")
def test_list_with_unchanged_paths_publishes_no_local_file(deployed_cluster, tmp_path):
    """`rsync -ii` also lists unchanged paths. The job took their age for a list that was saved after rsync, and
    published a file that rsync excludes. --control runs release 0.5.0's command.
    """
    cluster, job = deployed_cluster, RsyncJob(deployed_cluster, f"{tmp_path}/", has_marks=False)
    if IS_CONTROL:
        cluster.program = get_release_binary("SPLITKEY_0_5")
    write_files(tmp_path, dict.fromkeys(["index", "package"], b"1"))
    run_job(job)
    write_files(job.source, {"notes": b"local"})
    require_condition(get_statuses(cluster, "notes") == [404], "the file is public before the run")
    write_files(tmp_path, {"index": b"22"})
    run_job(job, "-i", "--exclude=/notes")
    assert get_statuses(cluster, "package", "notes") == [200, 404]
