"""PUB-29: `--remove-from` is ignored when an interrupted rsync makes the publish compare the whole directory.

Trigger: `--itemized-from` lists a new file that was never created, and `--remove-from` names a file that the directory
still has.
Expected: that file is withdrawn, or the publish fails. Got: exit 0 without a warning, and status 200.
--control leaves out the line of the absent file.
"""

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import write_files
from regressions.support.commands import run_checked
from regressions.support.http_client import get_response


@pytest.mark.bug("W602", xfail=True)
def test_full_comparison_ignores_removal_list(cluster, tmp_path):
    source, changes, removals = tmp_path / "source", tmp_path / "changes", tmp_path / "removals"
    write_files(source, {"index": b"old", "withdrawn": b"content"})
    run_checked(cluster, "publish", source, "--prefix", "/debian")
    write_files(source, {"index": b"new index"})
    changes.write_text(("" if IS_CONTROL else ">f+++++++++ interrupted.iso\n") + ">f.st...... index\n")
    removals.write_text("withdrawn\n")
    options = ["--prefix", "/debian", "--itemized-from", changes, "--remove-from", removals]
    result = cluster.run_command("publish", source, *options)
    assert result.returncode != 0 or get_response(cluster, "/debian/withdrawn")[0] == 404, result.output
