"""PUB-15: content that a response was reading at a restart in place stays on the origin after its takedown.

Trigger: `splitkey restart` during a download. The download then finishes, the replaced process exits, and the file is taken down.
Expected: the origin deletes the content within 1 s, since no response or lease refers to it.
Got: it stays for `drain_timeout` (1 h) after the restart, also across a kill and a start of the origin.

--control finishes the download before the restart. All settings are defaults.
"""

import time

from harness import MIB, Cluster, SlowDownload, create_content, report_result, require_condition
from storage_helpers import IS_CONTROL, get_blob_path, get_option, wait_until

with Cluster() as cluster:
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
        wait_until(lambda: len(cluster.list_pids(origin)) == 1, 30) is not None, "the replaced process exits"
    )
    result = cluster.run_command("takedown", "/leaked.bin")
    require_condition(result.returncode == 0, result.output)
    duration = wait_until(lambda: not get_blob_path(origin, content).exists(), get_option("--timeout", 60))
    if duration is not None:
        report_result(duration < 5, f"the content was deleted {duration:.1f} s after the takedown")
    cluster.kill_node(origin)
    cluster.start_node(origin)
    cluster.wait_until_ready(origin)
    time.sleep(5)
    report_result(
        False,
        f"the content is on disk {get_option('--timeout', 60)} s after the takedown; after a kill and a start: {get_blob_path(origin, content).exists()}",
    )
