"""OPS-3: after SIGTERM, a sole origin exits while a response still needs its content.

Trigger: a client downloads an uncached file of 100 MiB at 2 MB/s. After 6 s the only origin gets SIGTERM.
Expected: the origin lets the response finish, for up to `drain_timeout` (1 h).
Got: it exits within a second because the edge has every tag, although the edge has not filled most of the file.
The download stalls. The script lowers `relay.link_timeout` and `relay.send_timeout` so that the edge cuts it
after 20 s instead of 5 minutes.
`--control` omits the signal.
"""

import os
import signal
import time

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import MIB, Cluster, create_content
from regressions.support.http_client import SlowDownload


@pytest.mark.manual
def test_sigterm_origin_exits_before_fills():
    CONTENT = create_content("file", 100 * MIB)

    with Cluster(edge_settings=["relay.link_timeout=20s", "relay.send_timeout=20s"]) as cluster:
        cluster.publish_files({"/file": CONTENT})
        download = SlowDownload(cluster, cluster.edges[0], "/file", CONTENT, 2_000_000)
        time.sleep(6)
        if not IS_CONTROL:
            os.kill(cluster.list_pids(cluster.origins[0])[0], signal.SIGTERM)
        time.sleep(5)
        origin_state = "runs" if cluster.list_pids(cluster.origins[0]) else "has exited"
        outcome = download.finish_download()
    assert outcome == "ok", f"11 s into the download the origin {origin_state}; the download's outcome is: {outcome}"
