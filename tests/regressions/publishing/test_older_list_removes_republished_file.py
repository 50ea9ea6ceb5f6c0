"""P3, PUB-4, PUB-30: a slow `--itemized-from` publish removes a file that a later publish has confirmed.

Trigger: a publish whose list has `*deleting a.deb` is still reading when the next run of the job copies `a.deb` again
and publishes it. The first loses the conflict and compares again, but never looks for a deleted path in the directory.
Expected: the file stays, since the directory has it. Got: both exit with 0, status 404, and no later list names it.
--control makes the first publish a full one with `--delete`.
"""

import signal
import subprocess

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, start_command, write_files
from regressions.support.commands import run_checked
from regressions.support.http_client import get_response
from regressions.support.processes import pause_while_reading


@pytest.mark.bug("L606")
def test_older_list_removes_republished_file(cluster, tmp_path):
    upstream, source, changes = tmp_path / "upstream", tmp_path / "source", tmp_path / "changes"

    def run_rsync():
        with open(changes, "ab") as output:
            subprocess.check_call(["rsync", "-aHi", "--delete", f"{upstream}/", source], stdout=output)

    write_files(upstream, {"index": b"index", "a.deb": b"old"})
    run_rsync()
    run_checked(cluster, "publish", source, "--prefix", "/debian")
    changes.unlink()

    (upstream / "a.deb").unlink()
    write_files(upstream, {"image": bytes(256 * MIB)})
    run_rsync()
    list_options = ["--prefix", "/debian", "--itemized-from", changes]
    first_options = ["--prefix", "/debian", "--delete"] if IS_CONTROL else list_options
    first_publish = start_command(cluster, "publish", source, *first_options)
    pause_while_reading(first_publish, source / "image")

    write_files(upstream, {"a.deb": b"repaired"})
    run_rsync()
    run_checked(cluster, "publish", source, *list_options)
    require_condition(get_response(cluster, "/debian/a.deb")[2] == b"repaired", "the later publish is not served")
    first_publish.send_signal(signal.SIGCONT)
    output = first_publish.communicate(timeout=60)[0]
    status, _, body = get_response(cluster, "/debian/a.deb")
    assert (status, body) == (200, b"repaired"), output
