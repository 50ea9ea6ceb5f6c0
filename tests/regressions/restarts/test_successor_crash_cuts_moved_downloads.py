"""AVL-3 (X36): a crash of a sole origin's new process cuts the downloads that began before the restart.

Trigger: the only origin restarts in place during two `split` downloads, which move to the new process. A `passthrough` download
keeps the replaced process running. The new process is killed, and started again.
Expected, as in release 0.3.0: the replaced process gives it the descriptors, and the downloads finish.
Got: both are cut, because the replaced process has dropped its descriptors.
--control kills nothing.
"""

import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, create_content, kill_successor
from regressions.support.http_client import SlowDownload, start_passthrough_download


@pytest.mark.bug("H87")
def test_successor_crash_cuts_moved_downloads(cluster):
    FILES = {"/image": create_content(1, MIB) * 200, "/package": create_content(2, MIB) * 50}

    origin = cluster.origins[0]
    cluster.publish_files(FILES)
    downloads = {path: SlowDownload(cluster, cluster.edges[0], path, content) for path, content in FILES.items()}
    start_passthrough_download(cluster, "/package", FILES["/package"])
    time.sleep(10)
    replaced_pids = cluster.list_pids(origin)
    result = cluster.restart_node(origin)
    require_condition(result.returncode == 0, result.output)
    time.sleep(4)
    if not IS_CONTROL:
        kill_successor(cluster, origin, replaced_pids)
        cluster.start_node(origin)
        cluster.wait_until_ready(origin)
    time.sleep(2)
    outcomes = {path: download.finish_download() for path, download in downloads.items()}
    assert set(outcomes.values()) == {"ok"}, f"outcomes: {outcomes}"
