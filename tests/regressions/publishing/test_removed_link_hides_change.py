"""P3: `--itemized-from` misses a change of a file's other hard links if a later rsync run deleted the listed link.

Trigger: one list has two runs. The first rewrites `a` in place, or with --private changes its mode, and lists only `a`. The second deletes `a`.
Expected: its hard link `b` has the new content, or is withdrawn. Got: exit 0, and the earlier content.
"""

import subprocess

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import write_files
from regressions.support.commands import run_checked
from regressions.support.http_client import get_response


@pytest.mark.bug("W512")
@pytest.mark.bug("W512", "--private")
def test_removed_link_hides_change(cluster, tmp_path):
    upstream, source, changes = tmp_path / "upstream", tmp_path / "source", tmp_path / "changes"
    is_private = "--private" in ARGUMENTS
    command = ["rsync", "-aHi", "--delete", *["--inplace"] * (not is_private), f"{upstream}/", source]
    write_files(upstream, {"a": b"old", "other": b"other"})
    (upstream / "b").hardlink_to(upstream / "a")
    subprocess.check_output(command)
    run_checked(cluster, "publish", source)

    (upstream / "a").chmod(0o600) if is_private else (upstream / "a").write_bytes(b"new content")
    first_output = subprocess.check_output(command)
    names = {line.split()[1] for line in first_output.splitlines()} & {b"a", b"b"}
    require_condition(len(names) == 1, f"rsync listed {first_output}")
    listed_name = names.pop().decode()
    if not IS_CONTROL:
        (upstream / listed_name).unlink()
    changes.write_bytes(first_output + subprocess.check_output(command))
    run_checked(cluster, "publish", source, "--itemized-from", changes)
    status, _, body = get_response(cluster, "/b" if listed_name == "a" else "/a")
    assert status == 404 if is_private else body == b"new content"


@pytest.mark.bug("W512", "--remove-from")
def test_full_comparison_keeps_listed_removal(cluster, tmp_path):
    source, changes, removals = tmp_path / "source", tmp_path / "changes", tmp_path / "removals"
    write_files(source, {"index": b"old", "withdrawn": b"content"})
    run_checked(cluster, "publish", source)
    write_files(source, {"index": b"new content"})
    changes.write_text(">f.st...... index\n" * (1 if IS_CONTROL else 2))
    removals.write_text("withdrawn\n")
    run_checked(cluster, "publish", source, "--itemized-from", changes, "--remove-from", removals)
    assert get_response(cluster, "/index")[2] == b"new content"
    assert get_response(cluster, "/withdrawn")[0] == 404
