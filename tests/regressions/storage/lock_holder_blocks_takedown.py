"""PUB-15: origins delete taken-down content within 1 s of its last response or lease.

Trigger: an origin of release 0.3.0 is upgraded in place during a passthrough download. The new process crashes and is
started again. A file that nobody has requested is then taken down.
Bug: `splitkey hold-lock` keeps the crashed process's lock, so the origin deletes nothing until the old process exits.
`--control` leaves the crash out.
"""

import os
import signal
import time
from pathlib import Path

from harness import BINARY, MIB, Cluster, create_content, report_result, require_condition
from storage_helpers import IS_CONTROL, get_blob_path, restrict_edge, start_passthrough_download, wait_until

files = {"image": create_content("image", 40 * MIB), "secret": create_content("secret", 2 * MIB)}
with Cluster(3, 1, binary=Path(os.environ["SPLITKEY_0_3"])) as cluster:
    cluster.publish_files(files)
    origin = cluster.origins[0]
    restrict_edge(cluster, cluster.edges[0], origin)
    download = start_passthrough_download(cluster, "/image", files["image"])
    [old_pid] = cluster.list_pids(origin)
    cluster.program.unlink()
    cluster.program.symlink_to(BINARY)
    result = cluster.restart_node(origin)
    require_condition(result.returncode == 0, result.output)
    if not IS_CONTROL:
        [new_pid] = set(cluster.list_pids(origin)) - {old_pid}
        os.kill(new_pid, signal.SIGKILL)
        time.sleep(2)
        cluster.start_node(origin)
        cluster.wait_until_ready(origin)
    blob_path = get_blob_path(origin, files["secret"])
    require_condition(blob_path.exists(), f"{blob_path} is absent")
    result = cluster.run_command("takedown", "/secret")
    require_condition(result.returncode == 0, result.output)
    delay = wait_until(lambda: not blob_path.exists(), 20)
    require_condition(old_pid in cluster.list_pids(origin), f"the old process has exited: {download.outcome}")
    report_result(delay is not None, f"seconds until the blob was deleted, of at most 20: {delay}")
