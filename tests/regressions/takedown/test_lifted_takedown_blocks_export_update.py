"""PUB-14, PUB-33: after `takedown --lift`, `export --update` applies no change at all, not even a later takedown.

Trigger: a takedown is lifted after the origins have deleted the content, and no publish has uploaded it again.
Expected: as in a plain export (B53), only that file is missing, whatever the exit code.
Got: every run fails with "was not changed", so the tree keeps its old index and a file that is taken down.
--control does not lift the takedown.
"""

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, create_content
from regressions.support.commands import run_checked
from regressions.support.disks import get_blob_path
from regressions.support.waiting import wait_until


@pytest.mark.bug("H610", xfail=True)
def test_lifted_takedown_blocks_export_update(cluster, tmp_path):
    disputed = create_content("disputed", MIB)
    cluster.publish_files({"disputed": disputed, "malware": b"malware", "index": b"old"})
    run_checked(cluster, "takedown", "/disputed")
    run_checked(cluster, "export", tmp_path, "--update")
    is_deleted = wait_until(lambda: not get_blob_path(cluster.origins[0], disputed).exists(), 30)
    require_condition(is_deleted, "the origin did not delete the content")
    if not IS_CONTROL:
        run_checked(cluster, "takedown", "--lift", run_checked(cluster, "takedown", "--list").stdout.split()[0])

    run_checked(cluster, "takedown", "/malware")
    cluster.publish_files({"index": b"new"})
    result = cluster.run_command("export", tmp_path, "--update", "--timeout", "2s")
    assert ((tmp_path / "index").read_bytes(), (tmp_path / "malware").exists()) == (b"new", False), result.output
