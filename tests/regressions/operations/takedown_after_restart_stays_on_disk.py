"""PUB-15: after a restart in place, an origin keeps taken-down content although no response reads it.

Trigger: a file is being downloaded during `restart`. The download ends and the old process exits; `takedown` follows.
Expected: origins delete it "within 1 s of its last response or lease".
Got: it is still on disk after 60 s. The pins that the successor inherits last for `drain_timeout` (1 h).
--control leaves out the restart.
"""

import time
from pathlib import Path

from harness import MIB, Cluster, SlowDownload, create_content, report_result, require_condition
from procedures import IS_CONTROL, run_checked

with Cluster() as cluster:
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
report_result(not is_stored, f"{duration:.0f} s after the takedown, the content is on the origin's disk: {is_stored}")
