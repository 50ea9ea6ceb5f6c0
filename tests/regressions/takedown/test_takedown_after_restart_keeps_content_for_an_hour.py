"""PUB-15: content that a response was reading at a restart in place stays on the origin after its takedown.

Trigger: `splitkey restart` during a download. The download then finishes, the replaced process exits, and the file is taken down.
Expected: the origin deletes the content within 1 s, since no response or lease refers to it.
Got: it stays for `drain_timeout` (1 h) after the restart, also across a kill and a start of the origin.

--control finishes the download before the restart. All settings are defaults.
"""

import time

import pytest

from regressions.support.case import IS_CONTROL, get_option, require_condition
from regressions.support.cluster import MIB, create_content
from regressions.support.disks import get_blob_path
from regressions.support.http_client import SlowDownload
from regressions.support.waiting import measure_wait_time


@pytest.mark.bug("X16")
def test_takedown_after_restart_keeps_content_for_an_hour(cluster):
    origin, content = cluster.origins[0], create_content("leaked", 30 * MIB)
    cluster.publish_files({"leaked.bin": content})
    download = SlowDownload(cluster, cluster.edges[0], "/leaked.bin", content)
    time.sleep(1)
    if IS_CONTROL:
        download.finish_download()
        time.sleep(2)
    result = cluster.restart_node(origin)
    require_condition(result.returncode == 0, result.output)
    require_condition(download.finish_download() == "ok", "the download finishes")
    require_condition(
        measure_wait_time(lambda: len(cluster.list_pids(origin)) == 1, 30, interval=0.02) is not None,
        "the replaced process exits",
    )
    result = cluster.run_command("takedown", "/leaked.bin")
    require_condition(result.returncode == 0, result.output)
    duration = measure_wait_time(
        lambda: not get_blob_path(origin, content).exists(), get_option("--timeout", 60), interval=0.02
    )
    if duration is not None:
        assert duration < 5, f"the content was deleted {duration:.1f} s after the takedown"
        return
    cluster.kill_node(origin)
    cluster.start_node(origin)
    cluster.wait_until_ready(origin)
    time.sleep(5)
    pytest.fail(
        f"the content is on disk {get_option('--timeout', 60)} s after the takedown; after a kill and a start: {get_blob_path(origin, content).exists()}"
    )
