"""AVL-1, EXC-21: a takedown after an upgrade in place cuts the downloads of the replaced process.

Trigger: the only origin is upgraded from release 0.3.0 during a download that cannot move. Its file is then taken down.
Expected, as in release 0.3.0: the download finishes. The content is deleted once the replaced process has exited.
Got: the edge is refused its fills, and resets the client.
--crash kills and starts the new process before the takedown. --control takes nothing down. Needs `$SPLITKEY_0_3`.
"""

import os
import sys
import time
from pathlib import Path

from drain_helpers import PipelinedDownload, kill_successor
from harness import BINARY, MIB, Cluster, create_content, report_result, require_condition
from storage_helpers import IS_CONTROL, get_blob_path, wait_until

content = create_content(1, 60 * MIB)

with Cluster(binary=Path(os.environ["SPLITKEY_0_3"]).resolve()) as cluster:
    origin = cluster.origins[0]
    cluster.publish_files({"package": content})
    cluster.program.unlink()
    cluster.program.symlink_to(BINARY)
    download = PipelinedDownload(cluster, "/package", content)
    download.finish_request()
    replaced_pids = cluster.list_pids(origin)
    result = cluster.restart_node(origin)
    require_condition(result.returncode == 0, result.output)
    if "--crash" in sys.argv:
        kill_successor(cluster, origin, replaced_pids)
        cluster.start_node(origin)
        cluster.wait_until_ready(origin)
    if not IS_CONTROL:
        result = cluster.run_command("takedown", "/package")
        require_condition(result.returncode == 0, result.output)
    time.sleep(8)
    outcome = download.finish_download()
    is_deleted = IS_CONTROL or wait_until(lambda: not get_blob_path(origin, content).exists(), 120) is not None
report_result(outcome == "ok" and is_deleted, f"the download's outcome is {outcome}; deleted afterwards: {is_deleted}")
