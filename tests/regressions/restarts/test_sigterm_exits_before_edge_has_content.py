"""OPS-3: on SIGTERM, a sole origin exits while a response still needs its content.

Trigger: a slow client downloads 8 MiB through a cold edge, and the origin gets SIGTERM.
Expected: SIGTERM "lets responses finish for at most 1 h".
Got: the edge has all tags, so the origin exits after 1 s. The download stalls, and is cut when the edge gives up after 5 minutes.

--control downloads the file once before, so that the edge has it. The edge's small memory tier stands for a busy edge, whose
read-ahead is shared.
"""

import os
import signal
import time

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import MIB, Cluster, create_content
from regressions.support.http_client import SlowDownload, fetch_responses
from regressions.support.waiting import measure_wait_time


@pytest.mark.bug("H13")
def test_sigterm_exits_before_edge_has_content():
    with Cluster(edge_settings=("cache.memory_size=32MiB",)) as cluster:
        origin, content = cluster.origins[0], create_content("file", 8 * MIB)
        cluster.publish_files({"file.bin": content})
        IS_CONTROL and fetch_responses(cluster, ["/file.bin"])
        download = SlowDownload(cluster, cluster.edges[0], "/file.bin", content)
        time.sleep(5)
        os.kill(cluster.list_pids(origin)[0], signal.SIGTERM)
        duration = measure_wait_time(lambda: not cluster.list_pids(origin), 10, interval=0.02)
        outcome = download.finish_download()
        assert outcome == "ok", f"seconds until the origin exited: {duration}; the download: {outcome}"
