"""A change list must have the effect that a full publish with the same options has on its paths."""

import json
import os
import shutil
import subprocess

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import write_files
from regressions.support.commands import run_checked
from regressions.support.http_client import get_response


def list_file_paths(cluster):
    lines = run_checked(cluster, "ls", "-R", "--json").stdout.splitlines()
    return {entry["path"] for entry in map(json.loads, lines) if entry["type"] == "file"} - {"/hello.txt"}


def publish_itemized_changes(cluster, upstream, *options, rsync_options=()):
    """Runs the manual's commands."""
    mirror, changes = cluster.directory / "mirror", cluster.directory / "changes"
    command = ["rsync", "-aH", "--delete", "--itemize-changes", *rsync_options, f"{upstream}/", mirror]
    changes.write_bytes(b"# begin\n" + subprocess.check_output(command) + b"# end\n")
    print(changes.read_text())
    run_checked(cluster, "publish", mirror, *(["--delete"] if IS_CONTROL else ["--itemized-from", changes]), *options)


@pytest.mark.bug("L260")
def test_removal_below_an_excluded_directory_is_ignored(cluster):
    """`--exclude` neither publishes nor deletes. A listed path below an excluded directory was deleted."""
    upstream = cluster.directory / "upstream"
    write_files(upstream, dict.fromkeys(["index", "old", "local/kept", "local/a/b", "local/a/c"], b"1"))
    publish_itemized_changes(cluster, upstream)
    for name in ("old", "local/a/b"):
        (upstream / name).unlink()
    # An unchanged date keeps the directories out of rsync's output, as --omit-dir-times does.
    os.utime(upstream / "local/a", ns=(0, (cluster.directory / "mirror/local/a").stat().st_mtime_ns))
    publish_itemized_changes(cluster, upstream, "--exclude=/local/")
    assert list_file_paths(cluster) == {"/index", "/local/kept", "/local/a/b", "/local/a/c"}


@pytest.mark.bug("W250")
def test_directory_that_becomes_public_is_published_with_its_content(cluster):
    """A release is staged in a private directory. rsync lists only its new mode, and the site got it empty."""
    upstream = cluster.directory / "upstream"
    write_files(upstream, dict.fromkeys(["index", "41/image", "41/os/a", "41/os/.env", "41/os/private"], b"1"))
    (upstream / "41/os/private").chmod(0o600)
    for mode, expected in [(0o750, set()), (0o755, {"/41/image", "/41/os/a"}), (0o750, set())]:
        (upstream / "41").chmod(mode)
        publish_itemized_changes(cluster, upstream)
        assert list_file_paths(cluster) == {"/index"} | expected


@pytest.mark.bug("W251")
def test_new_mode_applies_to_every_hard_link(cluster):
    """rsync lists a new mode for one link only. The others stayed public, or stayed unpublished."""
    upstream = cluster.directory / "upstream"
    write_files(upstream, {"index": b"1", "a/file": b"2", "b/other": b"3"})
    os.link(upstream / "a/file", upstream / "b/file")
    for mode, expected in [(0o644, {"/a/file", "/b/file"}), (0o600, set()), (0o644, {"/a/file", "/b/file"})]:
        (upstream / "a/file").chmod(mode)
        publish_itemized_changes(cluster, upstream)
        assert list_file_paths(cluster) == {"/index", "/b/other"} | expected


@pytest.mark.bug("W251")
def test_write_in_place_applies_to_every_hard_link(cluster):
    """`rsync --inplace` lists one link of a rewritten file. The others kept their old content."""
    upstream = cluster.directory / "upstream"
    write_files(upstream, {"a/file": b"old", "b/other": b"3"})
    os.link(upstream / "a/file", upstream / "b/file")
    for content in (b"old", b"newer"):
        (upstream / "a/file").write_bytes(content)
        publish_itemized_changes(cluster, upstream, rsync_options=["--inplace"])
        assert [get_response(cluster, path)[2] for path in ("/a/file", "/b/file")] == [content] * 2


@pytest.mark.bug("B231")
def test_list_of_an_interrupted_transfer_can_be_published(cluster):
    """rsync lists a file before its transfer. If that is interrupted and upstream removes it, no later line does."""
    mirror, changes = cluster.directory / "mirror", cluster.directory / "changes"
    pool = {f"pool/{index}": b"0" for index in range(10)}
    pool_paths = {f"/mirror/{path}" for path in pool}
    cluster.publish_files({**pool, "old": b"0"}, "--prefix", "/mirror")
    changes.write_text(">f+++++++++ pool/interrupted\n" * (not IS_CONTROL) + ">f+++++++++ index\n*deleting   old\n")

    def publish_list(files):
        shutil.rmtree(mirror, ignore_errors=True)
        mirror.mkdir()
        write_files(mirror, files)
        return cluster.run_command("publish", mirror, "--prefix", "/mirror", "--itemized-from", changes)

    # A lost mount, a lost inner mount, and two other mirrors.
    wrong_sources = [{}, {"index": b"1"}, {"index": b"1", "pool/0": b"other"}, {"index": b"1", "pool/other": b"0"}]
    for files in [] if IS_CONTROL else wrong_sources:
        result = publish_list(files)
        assert result.returncode == 1 and ("is empty" in result.output or "--max-delete" in result.output), (
            result.output
        )
        assert list_file_paths(cluster) == pool_paths | {"/mirror/old"}
    result = publish_list({"index": b"1", **pool})
    assert result.returncode == 0, result.output
    assert list_file_paths(cluster) == pool_paths | {"/mirror/index"}
