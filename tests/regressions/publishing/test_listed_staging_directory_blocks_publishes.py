"""PUB-7, PUB-30: a change list that names a path in `.~tmp~` fails instead of skipping it, in every later run too.

Trigger: upstream is updated with `rsync --delay-updates` while the manual's recipe for `--itemized-from` copies it, so
the list names upstream's `.~tmp~`. With --files-from, a list from `find` names a file in it.
Expected: `.~tmp~` is skipped, as by a full publish, and the other listed files are published.
Got: exit 1, "the list has a file for /pool/.~tmp~, but ... lacks it", although the directory has it.
--control gives that directory another name.
"""

import os
import subprocess

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL
from regressions.support.cluster import write_files
from regressions.support.commands import run_checked
from regressions.support.http_client import get_response

STAGING_DIRECTORY = "pool/incoming" if IS_CONTROL else "pool/.~tmp~"


@pytest.mark.bug("H609", xfail=True)
@pytest.mark.bug("H609", "--files-from", xfail=True)
def test_listed_staging_directory_blocks_publishes(cluster, tmp_path):
    upstream, source, changes = tmp_path / "upstream", tmp_path / "source", tmp_path / "changes"
    command = ["rsync", "-aH", "--delete", "--itemize-changes", "--no-motd", f"{upstream}/", source]
    write_files(upstream, {"index": b"old", f"{STAGING_DIRECTORY}/a.deb": b"a"})
    os.utime(upstream / STAGING_DIRECTORY, (1_600_000_000, 1_600_000_000))
    subprocess.check_output(command)
    run_checked(cluster, "publish", source)

    write_files(upstream, {"index": b"new index", f"{STAGING_DIRECTORY}/b.deb": b"b"})
    changes.write_bytes(subprocess.check_output(command))
    option = "--files-from" if "--files-from" in ARGUMENTS else "--itemized-from"
    if option == "--files-from":
        changes.write_bytes(subprocess.check_output(["find", ".", "-type", "f"], cwd=source))
    result = cluster.run_command("publish", source, option, changes)
    assert (result.returncode, get_response(cluster, "/index")[2]) == (0, b"new index"), result.output
