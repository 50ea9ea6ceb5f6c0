"""PUB-29, PUB-30: a list gives the right result although another command has changed the site since the last one."""

import signal

import pytest

from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.cluster import BINARY, MIB, Cluster, get_release_binary, start_command, write_files
from regressions.support.commands import get_generation, restore_site, run_checked
from regressions.support.disks import get_blob_path
from regressions.support.http_client import fetch_when_available, get_response, get_response_status
from regressions.support.processes import pause_while_reading
from regressions.support.rsync_job import FULL_COMPARISON_MESSAGE, RsyncJob
from regressions.support.waiting import wait_until

WITHDRAWN = bytes(MIB)


def run_job(job, **options):
    """Returns whether the publish has read only the listed paths."""
    exit_code, output = job.run(**options)
    log_line(output)
    assert exit_code == 0, output
    return FULL_COMPARISON_MESSAGE not in output


@pytest.mark.bug("W618", "--trusted")
def test_list_is_trusted_until_its_archive_changes(cluster, tmp_path):
    write_files(tmp_path, {"index": b"1", "old": b"old", "withdrawn": WITHDRAWN})
    job = RsyncJob(cluster, f"{tmp_path}/")
    assert not run_job(job)
    (tmp_path / "old").unlink()
    assert run_job(job, publish_options=["--delete-after=1s"])
    assert wait_until(lambda: get_response_status(cluster, "/debian/old") == 404, 60)
    cluster.publish_files({"a": b"a"}, "--prefix=/debian/security")
    cluster.publish_files({"a": b"a"}, "--prefix=/other")
    run_checked(cluster, "backup", cluster.directory / "backup")
    write_files(tmp_path, {"index": b"22"})
    assert run_job(job)

    restore_site(cluster, cluster.directory / "backup")
    # An empty list is never trusted, so each run has a new file.
    write_files(tmp_path, {"after-restore": b"1"})
    assert not run_job(job)
    assert fetch_when_available(cluster, "/debian/index")[2] == b"22"
    write_files(tmp_path, {"after-comparison": b"1"})
    assert run_job(job)

    blob_path = get_blob_path(cluster.origins[0], WITHDRAWN)
    assert blob_path.exists()
    run_checked(cluster, "takedown", "/debian/withdrawn")
    content_hash = run_checked(cluster, "takedown", "--list").stdout.split()[0]
    assert wait_until(lambda: not blob_path.exists(), 60)
    run_checked(cluster, "takedown", "--lift", content_hash)
    write_files(tmp_path, {"after-lift": b"1"})
    assert not run_job(job)
    assert get_response(cluster, "/debian/withdrawn")[2] == WITHDRAWN
    assert get_response_status(cluster, "/debian/security/a") == 200


@pytest.mark.bug("W618", "--previous-origin")
def test_no_list_is_trusted_at_an_origin_of_release_0_5(tmp_path):
    with Cluster(binary=get_release_binary("SPLITKEY_0_5")) as cluster:
        cluster.program = BINARY
        upstream, list_path = tmp_path / "upstream", tmp_path / "list"
        job = RsyncJob(cluster, f"{upstream}/")
        for content in (b"1", b"22"):
            write_files(upstream, {"index": content})
            assert not run_job(job)
        write_files(job.source, {"index": b"333"})
        list_path.write_text("index")
        run_checked(cluster, "publish", job.source, "--prefix=/debian", "--files-from", list_path)
        assert get_response(cluster, "/debian/index")[2] == b"333"


@pytest.mark.bug("W618", "--files-from")
def test_plain_list_after_released_rollback_repairs_only_reverted_paths(cluster, tmp_path):
    source, list_path = tmp_path / "source", tmp_path / "list"

    def publish_files(files):
        write_files(source, files)
        list_path.write_text("\n".join(files))
        run_checked(cluster, "publish", source, "--prefix=/p", "--files-from", list_path)

    write_files(source, {"unlisted": b"embargoed"})
    publish_files({"index": b"1", "changed": b"1", "fixed": b"1"})
    generation = get_generation(cluster)
    publish_files({"index": b"2", "changed": b"2", "fixed": b"2", "pool/good": b"2", "pool/bad": b"2"})
    run_checked(cluster, "rollback", generation, "--prefix=/p", "--hold")
    run_checked(cluster, "hold", "--release", "/p")
    cluster.publish_files({"fixed": b"by another job"}, "--prefix=/p")
    (source / "pool/bad").unlink()
    publish_files({"index": b"3"})
    bodies = [get_response(cluster, f"/p/{path}")[2] for path in ("index", "changed", "pool/good", "fixed")]
    assert bodies == [b"3", b"2", b"2", b"by another job"]
    assert [get_response_status(cluster, f"/p/{path}") for path in ("pool/bad", "unlisted")] == [404, 404]


@pytest.mark.bug("L606", "--remove-from")
def test_older_removal_list_keeps_republished_file(cluster, tmp_path):
    source, written, removed = tmp_path / "source", tmp_path / "written", tmp_path / "removed"
    write_files(source, {"index": b"index", "a.deb": b"old", "b.deb": b"old"})
    run_checked(cluster, "publish", source)
    (source / "a.deb").unlink()
    write_files(source, {"image": bytes(256 * MIB)})
    write_files(tmp_path, {"written": b"image\n", "removed": b"a.deb\nb.deb\n", "later": b"a.deb\n"})
    first_publish = start_command(cluster, "publish", source, "--files-from", written, "--remove-from", removed)
    pause_while_reading(first_publish, source / "image")
    write_files(source, {"a.deb": b"repaired"})
    run_checked(cluster, "publish", source, "--files-from", tmp_path / "later")
    first_publish.send_signal(signal.SIGCONT)
    output = first_publish.communicate(timeout=60)[0]
    assert (get_response(cluster, "/a.deb")[2], get_response_status(cluster, "/b.deb")) == (b"repaired", 404), output


@pytest.mark.bug("W761")
def test_plain_list_after_restore_repeats_lost_lists(cluster, tmp_path):
    """A restore loses the paths of earlier `--files-from` lists, and the next one only warned."""
    source, list_path = tmp_path / "source", tmp_path / "list"
    for name in ("first", "lost", "last"):
        if name == "lost":
            run_checked(cluster, "backup", tmp_path / "backup")
        elif name == "last":
            restore_site(cluster, tmp_path / "backup")
        write_files(source, {name: b"content"})
        list_path.write_text(name)
        result = run_checked(cluster, "publish", source, "--files-from", list_path)
    require_condition("may have undone earlier lists" in result.output, result.output)
    assert fetch_when_available(cluster, "/lost")[0] == 200


@pytest.mark.bug("W761", "--scope")
def test_plain_list_after_restore_repeats_only_lost_writes(deployed_cluster, tmp_path):
    cluster, source, list_path = deployed_cluster, tmp_path / "source", tmp_path / "list"

    def publish_list(option, *names):
        list_path.write_text("\n".join(names))
        log_line(run_checked(cluster, "publish", source, "--prefix=/p", option, list_path).output)

    write_files(source, dict.fromkeys(["index", "removed", "old", "unlisted"], b"1"))
    publish_list("--files-from", "index", "removed", "old")
    run_checked(cluster, "remove", "/p/removed")
    run_checked(cluster, "backup", tmp_path / "backup")
    lost_files = dict.fromkeys(["index", "pool/lost", "withdrawn", "deleted", "replaced"], b"22")
    write_files(source, lost_files)
    publish_list("--files-from", *lost_files)
    publish_list("--remove-from", "withdrawn")
    (source / "deleted").unlink()
    restore_site(cluster, tmp_path / "backup")
    cluster.publish_files({"replaced": b"by another job"}, "--prefix=/p")
    publish_list("--remove-from", "old")
    bodies = [fetch_when_available(cluster, f"/p/{name}")[2] for name in ("index", "pool/lost", "replaced")]
    assert bodies == [b"22", b"22", b"by another job"]
    run_checked(cluster, "remove", "/p/pool/lost")
    publish_list("--files-from", "index")
    for name in ("removed", "old", "unlisted", "withdrawn", "deleted", "pool/lost"):
        assert get_response_status(cluster, f"/p/{name}") == 404, name


@pytest.mark.bug("W903")
def test_removal_list_after_released_rollback_keeps_the_repair(deployed_cluster, tmp_path):
    """The first list after the release only removes, and no later one repeats the rolled-back paths or warns.

    --control leaves that list out.
    """
    cluster, source, list_path = deployed_cluster, tmp_path / "source", tmp_path / "list"

    def publish_list(option, *names):
        list_path.write_text("\n".join(names))
        log_line(run_checked(cluster, "publish", source, "--prefix=/p", option, list_path).output)

    write_files(source, dict.fromkeys(["index", "old", "pool/good"], b"1"))
    publish_list("--files-from", "index", "old")
    generation = get_generation(cluster)
    publish_list("--files-from", "pool/good")
    run_checked(cluster, "rollback", generation, "--prefix=/p", "--hold")
    run_checked(cluster, "hold", "--release", "/p")
    if not IS_CONTROL:
        publish_list("--remove-from", "old")
    write_files(source, {"index": b"pool/good"})
    publish_list("--files-from", "index")
    assert get_response_status(cluster, "/p/pool/good") == 200


@pytest.mark.bug("W907", xfail=True)
def test_plain_list_after_rollback_without_hold(deployed_cluster, tmp_path):
    """The next list publishes an index that names a rolled-back file, and only warns. --control uses a hold."""
    cluster, source, list_path = deployed_cluster, tmp_path / "source", tmp_path / "list"
    for name in ("first", "reverted", "index"):
        if name == "reverted":
            generation = get_generation(cluster)
        elif name == "index":
            run_checked(cluster, "rollback", generation, "--prefix=/p", *["--hold"] * IS_CONTROL)
            if IS_CONTROL:
                run_checked(cluster, "hold", "--release", "/p")
        write_files(source, {name: b"reverted"})
        list_path.write_text(name)
        run_checked(cluster, "publish", source, "--prefix=/p", "--files-from", list_path)
    assert get_response_status(cluster, "/p/reverted") == 200
