"""AVL-1: a CA rotation stops the downloads that an edge's replaced process is still finishing.

Trigger: a client reads a file that the edge has not cached. The edge is restarted in place, and the CA is then rotated with
a reload of every node after each step.
Expected: the download completes; neither a restart in place nor a rotation loses one.
Got: no reload reaches the replaced process, so after `finish` the origins refuse its fill connections. The download stalls.
--control rotates the CA without the restart.
"""

import time

import pytest

from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.cluster import MIB, Cluster, create_content
from regressions.support.commands import run_checked
from regressions.support.http_client import SlowDownload, fetch_path


@pytest.mark.bug("H20")
def test_rotation_after_restart_cuts_downloads():
    with Cluster(origin_count=3) as cluster:
        edge, content = cluster.edges[0], create_content("image", 60 * MIB)
        cluster.publish_files({"image": content})
        download = SlowDownload(cluster, edge, "/image", content, bytes_per_second=500_000)
        time.sleep(4)
        if not IS_CONTROL:
            run_checked(cluster, "restart", config=edge["config"])
        for step in ("trust", "reissue", "finish"):
            run_checked(cluster, "rotate-ca", step)
            for node in cluster.origins + cluster.edges:
                run_checked(cluster, "reload", config=node["config"])
            time.sleep(2)
        require_condition(fetch_path(cluster, "/hello.txt")[0] == 200, "new requests fail after the rotation")
        log_line(f"the rotation has finished; the client has {download.offset} bytes")
        outcome = download.finish_download()
    assert outcome == "ok", f"the download of {len(content)} bytes ended with: {outcome}"
