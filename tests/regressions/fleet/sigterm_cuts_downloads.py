"""OPS-3, EXC-21: SIGTERM of an origin does not let a response finish if the edge has its tags but not yet its content.

Trigger: default settings and 3 origins. A 40 MiB file is taken down while a client downloads it. The origins are then stopped
with SIGTERM and started again, one at a time, as by `systemctl restart`.
With `--sole-origin` there is one origin and no takedown: it gets SIGTERM while the edge is still filling the file.
Expected: the download finishes. Got: it is cut, or with `--sole-origin` hangs until an origin returns, for up to 5 minutes.
A draining origin ends a connection, and drops its pin, as soon as it has sent the last tag. --control omits SIGTERM.
"""

import os
import signal
import sys
import time

from fleet_helpers import IS_CONTROL, wait_until
from harness import MIB, Cluster, SlowDownload, create_content, log_line, report_result, require_condition

IS_SOLE_ORIGIN = "--sole-origin" in sys.argv
content = create_content(1, 40 * MIB)

with Cluster(
    origin_count=1 if IS_SOLE_ORIGIN else 3, edge_count=2, edge_settings=["cache.memory_size=4GiB"]
) as cluster:
    cluster.publish_files({"/package.deb": content})
    download = SlowDownload(cluster, cluster.edges[0], "/package.deb", content, MIB)
    time.sleep(5)
    if not IS_SOLE_ORIGIN:
        result = cluster.run_command("takedown", "/package.deb")
        require_condition(result.returncode == 0, result.output)
        time.sleep(2)
    for origin in [] if IS_CONTROL else cluster.origins:
        for pid in cluster.list_pids(origin):
            os.kill(pid, signal.SIGTERM)
        duration = wait_until(lambda: not cluster.list_pids(origin), 90)
        require_condition(duration is not None, f"{origin['name']} has not stopped")
        log_line(
            f"{origin['name']} stopped after {duration:.1f} s, with the download at {download.offset / MIB:.1f} of 40 MiB"
        )
        if not IS_SOLE_ORIGIN:
            cluster.start_node(origin)
            cluster.wait_until_ready(origin)
    time.sleep(6)
    outcome = download.finish_download()
report_result(outcome == "ok", f"the download of {len(content)} bytes ended with: {outcome}")
