"""AVL-2, PUB-19, OPS-3: after SIGTERM and a start, garbage collection cuts a download that the drain should have let finish.

Trigger: a slow client downloads 8 MiB through a cold edge; the file is replaced and its generation expires (no retention, an
audit every second); the origins are restarted one by one with SIGTERM and a start, waiting for `/ready`, as documented.
Expected: the download completes, as it does without restarts and with `splitkey restart`.
Got: the edge has all tags, so the origin exits within seconds, although the edge has not filled the content. Its pin is not saved, so the
next audit deletes the last copy and the download is cut.

--control uses `splitkey restart`. The edge's small memory tier stands for a busy edge, whose read-ahead is shared.
"""

import os
import signal
import time

import pytest

from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.cluster import MIB, Cluster, create_content
from regressions.support.http_client import SlowDownload
from regressions.support.waiting import measure_wait_time

SETTINGS = ("publishing.retained_generations=1", "publishing.minimum_retention=0s", "publishing.audit_interval=1s")


@pytest.mark.bug("H13")
def test_sigterm_then_audit_cuts_downloads():
    with Cluster(origin_count=3, origin_settings=SETTINGS, edge_settings=("cache.memory_size=32MiB",)) as cluster:
        downloads = []
        for index in range(4):
            content = create_content(index, 8 * MIB)
            cluster.publish_files({"file.bin": content})
            downloads.append(SlowDownload(cluster, cluster.edges[0], "/file.bin", content))
        cluster.publish_files({"file.bin": b"replaced"})
        time.sleep(4)
        for origin in cluster.origins:
            if IS_CONTROL:
                require_condition(cluster.restart_node(origin).returncode == 0, "the restart succeeds")
                continue
            os.kill(cluster.list_pids(origin)[0], signal.SIGTERM)
            duration = measure_wait_time(lambda: not cluster.list_pids(origin), 30, interval=0.02)
            log_line(f"{origin['name']} exited after {duration} s")
            if duration is None:
                break
            cluster.start_node(origin)
            cluster.wait_until_ready(origin)
        time.sleep(6)
        outcomes = [download.finish_download() for download in downloads]
        assert set(outcomes) == {"ok"}, f"downloads: {outcomes}"
