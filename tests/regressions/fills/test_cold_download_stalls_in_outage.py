"""AVL-5: a download of content that no edge has stalls in an outage of all origins, although it has its tag reserve.

Trigger: a client reads a cold image at 1 MB/s. After 10 s the only origin is paused for 40 s.
Expected: the download continues, since its reserve covers 2 minutes. --control fills the image first.
"""

import asyncio
import os
import signal
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, Cluster, create_content
from regressions.support.http_client import SlowDownload, fetch_paths


@pytest.mark.bug("U5", xfail=True, strict=False)
def test_cold_download_stalls_in_outage():
    files = {"/image.iso": create_content(1, 160 * MIB)}
    with Cluster() as cluster:
        edge = cluster.edges[0]
        cluster.publish_files(files)
        if IS_CONTROL:
            require_condition(asyncio.run(fetch_paths(cluster, edge, files, files)) == {"ok": 1}, "it is not served")
        download = SlowDownload(cluster, edge, "/image.iso", files["/image.iso"], 1_000_000)
        time.sleep(10)
        (pid,) = cluster.list_pids(cluster.origins[0])
        os.kill(pid, signal.SIGSTOP)
        time.sleep(35)
        offset = download.offset
        time.sleep(5)
        stalled_offset, filled_length = download.offset, cluster.sum_metrics(edge, "fill_received_bytes")
        os.kill(pid, signal.SIGCONT)
        time.sleep(5)
        resumed_offset = download.offset
    assert stalled_offset > offset, (
        f"35, 40 and 45 s after the pause of 40 s began, the client had {offset}, {stalled_offset} and {resumed_offset} bytes; "
        f"the edge had filled {filled_length:.0f} when it ended"
    )
