"""OPS-3, EXC-21: SIGTERM of an origin does not let a response finish if the edge has its tags but not yet its content.

Trigger: default settings and 3 origins. A 40 MiB file is taken down while a client downloads it. The origins are then stopped
with SIGTERM and started again, one at a time, as by `systemctl restart`.
With `--sole-origin` there is one origin and no takedown: it gets SIGTERM while the edge is still filling the file.
Expected: the download finishes. Got: it is cut, or with `--sole-origin` hangs until an origin returns, for up to 5 minutes.
A draining origin ends a connection, and drops its pin, as soon as it has sent the last tag. --control omits SIGTERM.
"""

import os
import signal
import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, log_line, require_condition
from regressions.support.cluster import MIB, Cluster, create_content
from regressions.support.http_client import SlowDownload
from regressions.support.waiting import measure_wait_time

IS_SOLE_ORIGIN = "--sole-origin" in ARGUMENTS


@pytest.mark.manual
def test_sigterm_cuts_downloads():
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
            duration = measure_wait_time(lambda: not cluster.list_pids(origin), 90, interval=0.1)
            require_condition(duration is not None, f"{origin['name']} has not stopped")
            log_line(
                f"{origin['name']} stopped after {duration:.1f} s, with the download at {download.offset / MIB:.1f} of 40 MiB"
            )
            if not IS_SOLE_ORIGIN:
                cluster.start_node(origin)
                cluster.wait_until_ready(origin)
        time.sleep(6)
        outcome = download.finish_download()
    assert outcome == "ok", f"the download of {len(content)} bytes ended with: {outcome}"
