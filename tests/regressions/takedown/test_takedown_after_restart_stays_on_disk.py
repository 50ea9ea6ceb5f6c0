"""PUB-15: after a restart in place, an origin keeps taken-down content although no response reads it.

Trigger: a file is being downloaded during `restart`. The download ends and the old process exits; `takedown` follows.
Expected: origins delete it "within 1 s of its last response or lease".
Got: it is still on disk after 60 s. The pins that the successor inherits last for `drain_timeout` (1 h).
--control leaves out the restart.
"""

import time
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, create_content
from regressions.support.commands import run_checked
from regressions.support.http_client import SlowDownload


@pytest.mark.manual
def test_takedown_after_restart_stays_on_disk(cluster):
    origin, content = cluster.origins[0], create_content("image", 30 * MIB)
    cluster.publish_files({"image": content})
    download = SlowDownload(cluster, cluster.edges[0], "/image", content)
    if not IS_CONTROL:
        run_checked(cluster, "restart", config=origin["config"])
    require_condition(download.finish_download() == "ok", "the download failed")
    time.sleep(5)
    require_condition(len(cluster.list_pids(origin)) == 1, "the old process still runs")
    run_checked(cluster, "takedown", "/image")
    start_time = time.monotonic()
    while (
        is_stored := any(Path(origin["data_directory"]).glob(f"blobs/??/*-{len(content)}"))
    ) and time.monotonic() - start_time < 60:
        time.sleep(0.5)
    duration = time.monotonic() - start_time
    assert not is_stored, f"{duration:.0f} s after the takedown, the content is on the origin's disk: {is_stored}"
