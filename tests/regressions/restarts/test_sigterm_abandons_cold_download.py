"""OPS-3: after SIGTERM, origins exit while a response in progress still needs their content.

Trigger: a client reads a 60 MiB file that no edge has cached, and every origin gets SIGTERM (a site with one origin, or a
planned stop). The optional argument is the number of origins, by default 1.
Expected: the origins run until the response has finished, for up to `drain_timeout` (1 h).
Got: they exit within seconds, once the edge has every tag. The edge cannot fill the rest, so the download stalls and fails.
--control sends no signal.
"""

import os
import signal
import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, log_line
from regressions.support.cluster import MIB, Cluster, create_content
from regressions.support.http_client import SlowDownload


@pytest.mark.manual
def test_sigterm_abandons_cold_download():
    with Cluster(origin_count=int(next(filter(str.isdigit, ARGUMENTS), 1))) as cluster:
        content = create_content("image", 60 * MIB)
        cluster.publish_files({"image": content})
        download = SlowDownload(cluster, cluster.edges[0], "/image", content, bytes_per_second=500_000)
        time.sleep(4)
        for pid in [] if IS_CONTROL else [pid for origin in cluster.origins for pid in cluster.list_pids(origin)]:
            os.kill(pid, signal.SIGTERM)
        start_time = time.monotonic()
        while time.monotonic() - start_time < 20 and any(map(cluster.list_pids, cluster.origins)):
            time.sleep(0.1)
        log_line(
            f"after {time.monotonic() - start_time:.1f} s, {sum(bool(cluster.list_pids(origin)) for origin in cluster.origins)} origins run; the client has {download.offset} bytes"
        )
        outcome = download.finish_download()
    assert outcome == "ok", f"the download of {len(content)} bytes ended with: {outcome}"
