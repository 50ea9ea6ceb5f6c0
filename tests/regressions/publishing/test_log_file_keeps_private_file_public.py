"""PUB-5, PUB-30: `--itemized-from` with rsync's `--log-file` leaves a file public that has become private.

Trigger: rsync runs with `--log-file` and without `-i`. Its log has itemized lines, which the publish accepts, but none
for a file of which only the mode has changed.
Expected: the file is withdrawn, or the publish refuses such a log. Got: exit 0 without a warning, and status 200.
--control adds `-i` to rsync's options.
"""

import subprocess

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import write_files
from regressions.support.commands import run_checked
from regressions.support.http_client import get_response


@pytest.mark.bug("W601", xfail=True)
def test_log_file_keeps_private_file_public(cluster, tmp_path):
    upstream, source, log_path = tmp_path / "upstream", tmp_path / "source", tmp_path / "rsync.log"
    write_files(upstream, {"index": b"old", "embargoed.iso": b"image"})
    subprocess.check_call(["rsync", "-aH", f"{upstream}/", source])
    run_checked(cluster, "publish", source)

    write_files(upstream, {"index": b"new index"})
    (upstream / "embargoed.iso").chmod(0o640)
    options = ["-aH", "--delete", f"--log-file={log_path}", *["-i"] * IS_CONTROL]
    subprocess.check_output(["rsync", *options, f"{upstream}/", source])
    require_condition((source / "embargoed.iso").stat().st_mode & 0o777 == 0o640, "rsync did not change the mode")
    result = cluster.run_command("publish", source, "--itemized-from", log_path)
    status = get_response(cluster, "/embargoed.iso")[0]
    assert result.returncode != 0 or status == 404, f"status {status} after: {result.output}\n{log_path.read_text()}"
