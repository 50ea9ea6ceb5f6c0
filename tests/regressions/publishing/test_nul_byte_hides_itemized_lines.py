"""P3, PUB-30: NUL bytes in an `--itemized-from` list make the publish ignore all of its lines.

Trigger: the list of `rsync -iv` has a run of NUL bytes, as a power loss leaves in an appended file, before the lines of
a complete run. NUL then counts as the separator, and all lines together match "sending incremental file list".
Expected: the listed changes are published, or the list is refused. Got: exit 0 without a warning, and the old content.
--control leaves out the NUL bytes.
"""

import subprocess

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import write_files
from regressions.support.commands import run_checked
from regressions.support.http_client import get_response


@pytest.mark.bug("W603", xfail=True)
def test_nul_byte_hides_itemized_lines(cluster, tmp_path):
    upstream, source, changes = tmp_path / "upstream", tmp_path / "source", tmp_path / "changes"
    command = ["rsync", "-aHiv", "--delete", f"{upstream}/", source]
    write_files(upstream, {"index": b"old"})
    subprocess.check_output(command)
    run_checked(cluster, "publish", source)

    write_files(upstream, {"index": b"new index"})
    changes.write_bytes(bytes(0 if IS_CONTROL else 30) + subprocess.check_output(command))
    result = cluster.run_command("publish", source, "--itemized-from", changes)
    assert result.returncode != 0 or get_response(cluster, "/index")[2] == b"new index", result.output
