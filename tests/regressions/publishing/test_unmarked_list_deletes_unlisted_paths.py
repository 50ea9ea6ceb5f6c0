"""PUB-29, ARC-1: after the upgrade, the rsync job of release 0.5.0 deletes paths that no line of its list names.

Trigger: another directory has published files in the job's archive. With --pruned, the operator has instead deleted
published packages from the directory to free its disk, and rsync excludes them.
Expected: they stay, as in release 0.5.0. Got: exit code 0, and 404 after the `--delete-after` period.
--control runs the job of release 0.5.0 with its own binary.
"""

import subprocess

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, log_line, require_condition
from regressions.support.cluster import BINARY, get_release_binary, write_files
from regressions.support.commands import get_generation, restore_site, run_checked
from regressions.support.http_client import fetch_when_available, get_response_status
from regressions.support.rsync_job import RsyncJob


def run_job(job, *rsync_options):
    exit_code, output = job.run(rsync_options=["--delete", *rsync_options], publish_options=[])
    log_line(output)
    assert exit_code == 0, output
    return output


@pytest.mark.bug("L900")
@pytest.mark.bug("L900", "--pruned")
def test_unmarked_list_deletes_unlisted_paths(deployed_cluster, tmp_path):
    cluster, job = deployed_cluster, RsyncJob(deployed_cluster, f"{tmp_path}/", has_marks=False)
    write_files(tmp_path, {f"pool/{index}.deb": b"%d" % index for index in range(20)} | {"index": b"1", "old": b"old"})
    cluster.program = get_release_binary("SPLITKEY_0_5")
    run_job(job)
    if "--pruned" in ARGUMENTS:
        kept_path = "/debian/pool/1.deb"
        (job.source / "pool/1.deb").unlink()
    else:
        kept_path = "/debian/pool/local.deb"
        cluster.publish_files({"pool/local.deb": b"local"}, "--prefix=/debian")
    if not IS_CONTROL:
        cluster.program = BINARY
    (tmp_path / "old").unlink()
    for content in (b"22", b"333"):
        write_files(tmp_path, {"index": content})
        run_job(job, "--exclude=/pool/1.deb")
        assert [get_response_status(cluster, path) for path in (kept_path, "/debian/old")] == [200, 404]


@pytest.mark.bug("L900", "--rollback")
@pytest.mark.bug("L900", "--restore")
def test_unmarked_list_repeats_only_its_own_deletions(deployed_cluster, tmp_path):
    cluster, job = deployed_cluster, RsyncJob(deployed_cluster, f"{tmp_path}/", has_marks=False)
    write_files(tmp_path, {"index": b"1", "old/package": b"old", "adopted": b"upstream"})
    run_job(job)
    cluster.publish_files({"local": b"local"}, "--prefix=/debian")
    (tmp_path / "adopted").unlink()
    run_job(job)
    cluster.publish_files({"adopted": b"local"}, "--prefix=/debian")
    assert "/debian/adopted" in run_job(job)
    generation = get_generation(cluster)
    run_checked(cluster, "backup", cluster.directory / "backup")
    (tmp_path / "old/package").unlink()
    (tmp_path / "old").rmdir()
    run_job(job)
    if "--restore" in ARGUMENTS:
        restore_site(cluster, cluster.directory / "backup")
    else:
        run_checked(cluster, "rollback", generation, "--prefix=/debian")
    assert fetch_when_available(cluster, "/debian/old/package")[0] == 200
    run_job(job)
    paths = ["local", "adopted", "old/package", "old/"]
    assert [get_response_status(cluster, f"/debian/{path}") for path in paths] == [200, 200, 404, 404]


@pytest.mark.bug("L900", "--guard")
def test_unlisted_paths_remain_for_the_deletion_guard(deployed_cluster, tmp_path):
    cluster, job = deployed_cluster, RsyncJob(deployed_cluster, f"{tmp_path}/", has_marks=False)
    write_files(tmp_path, dict.fromkeys(["index", "old-1", "old-2", "old-3"], b"1"))
    run_job(job)
    cluster.publish_files({f"local/{index}": b"local" for index in range(200)}, "--prefix=/debian")
    for path in tmp_path.glob("old-*"):
        path.unlink()
    run_job(job)
    assert [get_response_status(cluster, f"/debian/{path}") for path in ("local/0", "old-1")] == [200, 404]


@pytest.mark.bug("W905")
def test_unmarked_list_writes_unlisted_paths(deployed_cluster, tmp_path):
    """The job published a file that rsync excludes, and undid a `remove` and another directory's file."""
    cluster, job = deployed_cluster, RsyncJob(deployed_cluster, f"{tmp_path}/", has_marks=False)
    write_files(tmp_path, dict.fromkeys(["index", "README", "removed"], b"upstream"))
    cluster.program = get_release_binary("SPLITKEY_0_5")
    run_job(job)
    write_files(job.source, {"notes": b"local"})
    cluster.publish_files({"README": b"local"}, "--prefix=/debian")
    run_checked(cluster, "remove", "/debian/removed")
    if not IS_CONTROL:
        cluster.program = BINARY
    run_job(job, "--exclude=/notes")
    statuses = [get_response_status(cluster, f"/debian/{name}") for name in ("notes", "removed")]
    assert (statuses, fetch_when_available(cluster, "/debian/README")[2]) == ([404, 404], b"local")


@pytest.mark.bug("L1452")
def test_list_of_two_runs_overwrites_unlisted_file(deployed_cluster, tmp_path):
    """One publish fails, so the list updates the index twice. The job then undid another directory's file.

    --control has no failed publish.
    """
    cluster, job = deployed_cluster, RsyncJob(deployed_cluster, f"{tmp_path}/", has_marks=False)
    write_files(tmp_path, {"index": b"1", "README": b"upstream"})
    run_job(job)
    cluster.publish_files({"README": b"local"}, "--prefix=/debian")
    write_files(tmp_path, {"index": b"22"})
    exit_code, output = job.run(publish_options=[] if IS_CONTROL else ["--if-generation=1"])
    require_condition(exit_code == (0 if IS_CONTROL else 3), output)
    write_files(tmp_path, {"index": b"333"})
    run_job(job)
    assert [fetch_when_available(cluster, f"/debian/{path}")[2] for path in ("index", "README")] == [b"333", b"local"]


@pytest.mark.bug("W905", "--rollback")
@pytest.mark.bug("W905", "--restore")
def test_unmarked_list_repeats_only_its_own_writes(deployed_cluster, tmp_path):
    cluster, job = deployed_cluster, RsyncJob(deployed_cluster, f"{tmp_path}/", has_marks=False)
    write_files(tmp_path, dict.fromkeys(["index", "README", "removed/old", "patched"], b"upstream"))
    run_job(job)
    write_files(job.source, {"local/notes": b"local"})
    cluster.publish_files({"README": b"local"}, "--prefix=/debian")
    run_checked(cluster, "remove", "/debian/removed")
    generation = get_generation(cluster)
    run_checked(cluster, "backup", cluster.directory / "backup")
    write_files(tmp_path, {"removed/new": b"new", "patched": b"new"})
    run_job(job, "--exclude=/local")
    if "--restore" in ARGUMENTS:
        restore_site(cluster, cluster.directory / "backup")
    else:
        run_checked(cluster, "rollback", generation, "--prefix=/debian")
    assert fetch_when_available(cluster, "/debian/removed/new")[0] == 404
    cluster.publish_files({"patched": b"local"}, "--prefix=/debian")
    assert "/debian/local is in no list" in run_job(job, "--exclude=/local")
    paths = ["removed/new", "removed/old", "local/notes", "local/"]
    assert [get_response_status(cluster, f"/debian/{path}") for path in paths] == [200, 404, 404, 404]
    assert [fetch_when_available(cluster, f"/debian/{path}")[2] for path in ("README", "patched")] == [b"local"] * 2


@pytest.mark.bug("W1453")
def test_failed_run_after_restore_forgets_lost_writes(deployed_cluster, tmp_path):
    """The first run after a restore fails at a hold. The next repeated no lost write. --control has no failed run."""
    cluster, job = deployed_cluster, RsyncJob(deployed_cluster, f"{tmp_path}/", has_marks=False)
    write_files(tmp_path, {"index": b"1"})
    run_job(job)
    run_checked(cluster, "backup", cluster.directory / "backup")
    write_files(tmp_path, {"package": b"package"})
    run_job(job)
    restore_site(cluster, cluster.directory / "backup")
    run_checked(cluster, "hold", "/debian")
    if not IS_CONTROL:
        exit_code, output = job.run()
        require_condition(exit_code == 1, output)
    run_checked(cluster, "hold", "--release", "/debian")
    run_job(job)
    assert fetch_when_available(cluster, "/debian/package")[0] == 200


@pytest.mark.bug("W905", "--interrupted")
def test_unmarked_list_names_what_rsync_has_not_printed(deployed_cluster, tmp_path):
    """Such changes cannot be told from local files. Every run names them, until the full publish that it advises."""
    cluster, job = deployed_cluster, RsyncJob(deployed_cluster, f"{tmp_path}/", has_marks=False)
    write_files(tmp_path, dict.fromkeys(["index", "embargoed/package"], b"1"))
    (tmp_path / "embargoed").chmod(0o750)
    run_job(job)
    (tmp_path / "embargoed").chmod(0o755)
    write_files(tmp_path, {"index": b"22", "pool/new": b"new"})
    job.list_path.touch()
    subprocess.run(["rsync", "-a", f"{tmp_path}/", job.source], check=True)
    for _ in range(2):
        warnings = [line for line in run_job(job).splitlines() if "run a full publish" in line]
        assert sorted(line.split()[1] for line in warnings) == ["/debian/embargoed", "/debian/index", "/debian/pool"]
    run_checked(cluster, "publish", job.source, "--prefix=/debian")
    assert "warning" not in run_job(job)
    bodies = [
        fetch_when_available(cluster, f"/debian/{path}")[2] for path in ("index", "pool/new", "embargoed/package")
    ]
    assert bodies == [b"22", b"new", b"1"]


@pytest.mark.bug("W1070")
def test_unmarked_list_writes_local_file_after_interruption(deployed_cluster, tmp_path):
    """A local file appears while the list of a failed run exists. --control has no such list."""
    cluster, job = deployed_cluster, RsyncJob(deployed_cluster, f"{tmp_path}/", has_marks=False)
    write_files(tmp_path, {"index": b"1"})
    run_job(job)
    if not IS_CONTROL:
        job.list_path.touch()
    write_files(job.source, {"notes": b"local"})
    require_condition(get_response_status(cluster, "/debian/notes") == 404, "the file is public before the run")
    run_job(job, "--exclude=/notes")
    assert get_response_status(cluster, "/debian/notes") == 404


@pytest.mark.bug("W906", xfail=True)
def test_unmarked_list_loses_deletion_in_power_loss(deployed_cluster, tmp_path):
    """A power loss has taken the `*deleting` line from the list, so the path stays. --control has the marks."""
    cluster, job = deployed_cluster, RsyncJob(deployed_cluster, f"{tmp_path}/", has_marks=IS_CONTROL)
    write_files(tmp_path, dict.fromkeys(["index", "old"], b"1"))
    run_job(job)
    require_condition(get_response_status(cluster, "/debian/old") == 200, "the first run has published nothing")
    for directory in (tmp_path, job.source):
        (directory / "old").unlink()
    job.list_path.write_text("# begin\n" * IS_CONTROL)
    output = run_job(job)
    require_condition(IS_CONTROL or "lacks /debian/old" in output, "the run has not named the path")
    assert get_response_status(cluster, "/debian/old") == 404


@pytest.mark.bug("W906", "--write", xfail=True)
def test_unmarked_list_loses_write_in_power_loss(deployed_cluster, tmp_path):
    """A power loss has taken the line of a new file from the list, so it stays unpublished. --control has the marks."""
    cluster, job = deployed_cluster, RsyncJob(deployed_cluster, f"{tmp_path}/", has_marks=IS_CONTROL)
    write_files(tmp_path, {"index": b"1"})
    run_job(job)
    write_files(tmp_path, {"new": b"new"})
    subprocess.run(["rsync", "-a", f"{tmp_path}/", job.source], check=True)
    job.list_path.write_text("# begin\n" * IS_CONTROL)
    output = run_job(job)
    require_condition(IS_CONTROL or "/debian/new is in no list" in output, "the run has not named the path")
    assert get_response_status(cluster, "/debian/new") == 200
