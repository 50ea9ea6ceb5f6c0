"""AVL-1, EXC-21: a takedown after an upgrade in place cuts the downloads of the replaced process.

Trigger: the only origin is upgraded from release 0.5.0 during a download that cannot move. Its file is then taken down.
Expected: the download finishes. The content is deleted once the replaced process has exited.
Got: the edge is refused its fills, and resets the client.
--crash kills and starts the new process before the takedown. --control takes nothing down. Needs `$SPLITKEY_0_5`.

The bug was found with an earlier release in the place of 0.5.0.
"""

import os
import time
from pathlib import Path

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import BINARY, MIB, Cluster, create_content, kill_successor
from regressions.support.disks import get_blob_path
from regressions.support.http_client import PipelinedDownload
from regressions.support.waiting import measure_wait_time


@pytest.mark.bug("H92")
@pytest.mark.bug("H92", "--crash")
def test_takedown_after_upgrade_cuts_downloads():
    content = create_content(1, 60 * MIB)

    with Cluster(binary=Path(os.environ["SPLITKEY_0_5"]).resolve()) as cluster:
        origin = cluster.origins[0]
        cluster.publish_files({"package": content})
        cluster.program.unlink()
        cluster.program.symlink_to(BINARY)
        download = PipelinedDownload(cluster, "/package", content)
        download.finish_request()
        replaced_pids = cluster.list_pids(origin)
        result = cluster.restart_node(origin)
        require_condition(result.returncode == 0, result.output)
        if "--crash" in ARGUMENTS:
            kill_successor(cluster, origin, replaced_pids)
            cluster.start_node(origin)
            cluster.wait_until_ready(origin)
        if not IS_CONTROL:
            result = cluster.run_command("takedown", "/package")
            require_condition(result.returncode == 0, result.output)
        time.sleep(8)
        outcome = download.finish_download()
        is_deleted = (
            IS_CONTROL
            or measure_wait_time(lambda: not get_blob_path(origin, content).exists(), 120, interval=0.02) is not None
        )
    assert outcome == "ok" and is_deleted, f"the download's outcome is {outcome}; deleted afterwards: {is_deleted}"
