"""PUB-29, PUB-30: the repair of undone lists keeps what other commands have done, and publishes nothing unlisted."""

import json

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, log_line
from regressions.support.cluster import write_files
from regressions.support.commands import get_generation, restore_site, run_checked
from regressions.support.http_client import fetch_when_available, get_response_status
from regressions.support.rsync_job import RsyncJob


def publish_list(cluster, files, *options):
    source, list_path = cluster.directory / "source", cluster.directory / "list"
    write_files(source, files)
    list_path.write_text("\n".join(files))
    log_line(run_checked(cluster, "publish", source, "--prefix=/p", "--files-from", list_path, *options).output)


def run_job(job, **options):
    exit_code, output = job.run(publish_options=[], **options)
    log_line(output)
    assert exit_code == 0, output


@pytest.mark.bug("W970", "--restore")
@pytest.mark.bug("W970", "--rollback")
def test_repeated_list_keeps_later_removal(deployed_cluster, tmp_path):
    """`remove` follows the restore or the rollback, and the next list published its paths again.

    --control has neither a restore nor a rollback.
    """
    cluster = deployed_cluster
    publish_list(cluster, dict.fromkeys(["index", "report", "project/1.tar"], b"1"))
    generation = get_generation(cluster)
    run_checked(cluster, "backup", tmp_path / "backup")
    publish_list(cluster, dict.fromkeys(["report", "project/2.tar", "pool/lost"], b"22"))
    if not IS_CONTROL and "--restore" in ARGUMENTS:
        restore_site(cluster, tmp_path / "backup")
    elif not IS_CONTROL:
        run_checked(cluster, "rollback", generation, "--prefix=/p", "--hold")
        run_checked(cluster, "hold", "--release", "/p")
    run_checked(cluster, "remove", "/p/report", "/p/project")
    publish_list(cluster, {"index": b"22"})
    assert fetch_when_available(cluster, "/p/pool/lost")[2] == b"22"
    assert [get_response_status(cluster, f"/p/{name}") for name in ("report", "project/2.tar")] == [404, 404]


@pytest.mark.bug("W970", "--two-rollbacks")
def test_second_rollback_is_no_removal(deployed_cluster):
    """The second rollback withdraws the parent of a file that the first has withdrawn. Both are repaired."""
    cluster, generations = deployed_cluster, []
    for name in ("index", "project/1.tar", "project/2.tar"):
        publish_list(cluster, {name: b"1"})
        generations.append(get_generation(cluster))
    for generation in (generations[1], generations[0]):
        run_checked(cluster, "rollback", generation, "--prefix=/p", "--hold")
    run_checked(cluster, "hold", "--release", "/p")
    publish_list(cluster, {"index": b"22"})
    assert [get_response_status(cluster, f"/p/project/{index}.tar") for index in (1, 2)] == [200, 200]


@pytest.mark.bug("L971", "--restore")
@pytest.mark.bug("L971", "--rollback")
def test_unmarked_list_keeps_file_published_after_rollback(deployed_cluster, tmp_path):
    """Upstream drops a package, and another directory publishes its own after a restore or an unrelated rollback.

    The rsync job without marks deleted it. --control has neither a restore nor a rollback.
    """
    cluster, job = deployed_cluster, RsyncJob(deployed_cluster, f"{tmp_path}/", has_marks=False)
    write_files(tmp_path, {"index": b"1", "package": b"upstream"})
    run_job(job)
    run_checked(cluster, "backup", cluster.directory / "backup")
    (tmp_path / "package").unlink()
    run_job(job)
    generation = get_generation(cluster)
    write_files(tmp_path, {"index": b"22"})
    run_job(job)
    if not IS_CONTROL and "--restore" in ARGUMENTS:
        restore_site(cluster, cluster.directory / "backup")
    elif not IS_CONTROL:
        run_checked(cluster, "rollback", generation, "--prefix=/debian")
    cluster.publish_files({"package": b"local"}, "--prefix=/debian")
    run_job(job)
    assert fetch_when_available(cluster, "/debian/index")[2] == b"22"
    assert get_response_status(cluster, "/debian/package") == 200


@pytest.mark.bug("W972", "--remove")
@pytest.mark.bug("W972", "--takedown")
def test_repeated_list_keeps_lost_removal(deployed_cluster, tmp_path):
    """A restore loses a list and the later withdrawal of its file. The operator repeats the withdrawal, which
    had no effect, so the next list published the file again.

    --control has no restore.
    """
    cluster, command = deployed_cluster, "remove" if "--remove" in ARGUMENTS else "takedown"
    publish_list(cluster, {"index": b"1"})
    run_checked(cluster, "backup", tmp_path / "backup")
    publish_list(cluster, {"withdrawn": b"withdrawn", "lost": b"lost"})
    run_checked(cluster, command, "/p/withdrawn")
    if not IS_CONTROL:
        restore_site(cluster, tmp_path / "backup")
        # The manual asks for this, but the site lacks the path.
        log_line(cluster.run_command(command, "/p/withdrawn").output)
    publish_list(cluster, {"index": b"22"})
    fetch_when_available(cluster, "/p/index")
    assert [get_response_status(cluster, path) for path in ("/p/withdrawn", "/p/lost")] == [404, 200]
    publish_list(cluster, {"withdrawn": b"corrected"})
    assert get_response_status(cluster, "/p/withdrawn") == 200


@pytest.mark.bug("W973")
def test_repeated_list_publishes_no_unlisted_parent(deployed_cluster, tmp_path):
    """An unlisted file and a symlink have replaced the parents of lost paths, and the next list published both.

    --control has no restore.
    """
    cluster, source = deployed_cluster, deployed_cluster.directory / "source"
    publish_list(cluster, {"index": b"1"})
    run_checked(cluster, "backup", tmp_path / "backup")
    publish_list(cluster, dict.fromkeys(["notes/lost", "latest/lost", "pool/lost"], b"1"))
    for name in ("notes", "latest"):
        (source / name).rename(source / f"{name}.old")
    write_files(source, {"notes": b"unlisted"})
    (source / "latest").symlink_to("pool")
    if not IS_CONTROL:
        restore_site(cluster, tmp_path / "backup")
    publish_list(cluster, {"index": b"22"})
    assert fetch_when_available(cluster, "/p/pool/lost")[0] == 200
    entries = map(json.loads, run_checked(cluster, "ls", "/p", "--json").stdout.splitlines())
    assert [entry["path"] for entry in entries if entry["type"] != "directory"] == ["/p/index"]


@pytest.mark.bug("W974")
def test_empty_list_of_quiet_rsync_is_not_trusted(deployed_cluster, tmp_path):
    """With `--quiet`, rsync lists nothing, and every run but the first published nothing. --control omits it."""
    job = RsyncJob(deployed_cluster, f"{tmp_path}/")
    for content in (b"1", b"22"):
        write_files(tmp_path, {"index": content})
        run_job(job, rsync_options=["--delete", *["--quiet"] * (not IS_CONTROL)])
    assert fetch_when_available(deployed_cluster, "/debian/index")[2] == b"22"
