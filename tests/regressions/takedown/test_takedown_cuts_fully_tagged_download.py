"""AVL-1, EXC-21 (H92): a takedown after a restart in place must not cut a download whose edge has all its tags.

Trigger: the only origin is upgraded from release 0.5.0. The edge, which has all of a download's tags but not its
content, moves it to the successor, and the replaced process exits. The file is then taken down.
Expected: the download finishes. The content is then deleted. Got: the successor does not pin the blob, so the client is reset.
--restart upgrades the origin before the download, too. --control takes nothing down.
"""

import os
import time
from pathlib import Path

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import BINARY, MIB, Cluster, create_content
from regressions.support.commands import run_checked
from regressions.support.disks import get_blob_path
from regressions.support.http_client import SlowDownload
from regressions.support.waiting import measure_wait_time


@pytest.mark.bug("H92")
@pytest.mark.bug("H92", "--restart")
def test_takedown_cuts_fully_tagged_download():
    content = create_content(1, MIB) * 200

    with Cluster(binary=Path(os.environ["SPLITKEY_0_5"]).resolve()) as cluster:
        (origin,), (edge,) = cluster.origins, cluster.edges
        cluster.publish_files({"image": content})
        cluster.program.unlink()
        cluster.program.symlink_to(BINARY)
        if "--restart" in ARGUMENTS:
            run_checked(cluster, "restart", config=origin["config"])
            measure_wait_time(lambda: len(cluster.list_pids(origin)) == 1, 60, interval=0.02)
            cluster.wait_until_ready(edge)
        download = SlowDownload(cluster, edge, "/image", content, 4 * MIB)
        measure_wait_time(lambda: download.offset > 40 * MIB, 60, interval=0.02)
        download.bytes_per_second = MIB // 2
        run_checked(cluster, "restart", config=origin["config"])
        has_exited = measure_wait_time(lambda: len(cluster.list_pids(origin)) == 1, 60, interval=0.02) is not None
        require_condition(has_exited, "the replaced process is still running")
        if not IS_CONTROL:
            run_checked(cluster, "takedown", "/image")
        time.sleep(8)
        outcome = download.finish_download()
        is_deleted = (
            IS_CONTROL
            or measure_wait_time(lambda: not get_blob_path(origin, content).exists(), 120, interval=0.02) is not None
        )
    assert outcome == "ok" and is_deleted, f"the download's outcome is {outcome}; deleted afterwards: {is_deleted}"
