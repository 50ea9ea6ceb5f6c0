"""AVL-1: neither a restart in place nor a CA rotation loses a download.

A site is upgraded in place from 0.5.0 during a download of an uncached file, and its CA is then rotated. The replaced
edge process keeps its old credential, so after `finish` it cannot fill. `--control` leaves the rotation out.

The bug was found with an earlier release in the place of 0.5.0.
"""

import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import BINARY, MIB, Cluster, create_content, get_release_binary
from regressions.support.commands import install_binary, run_checked
from regressions.support.http_client import SlowDownload, fetch_path


@pytest.mark.bug("H130")
def test_rotation_after_upgrade_stalls_downloads():
    with Cluster(origin_count=3, binary=get_release_binary("SPLITKEY_0_5")) as cluster:
        content, nodes = create_content("image", 60 * MIB), cluster.origins + cluster.edges
        cluster.publish_files({"image": content})
        download = SlowDownload(cluster, cluster.edges[0], "/image", content)
        time.sleep(4)
        install_binary(cluster, BINARY)
        for node in nodes:
            run_checked(cluster, "restart", config=node["config"])
        for step in () if IS_CONTROL else ("trust", "reissue", "finish"):
            run_checked(cluster, "rotate-ca", step)
            for node in nodes:
                run_checked(cluster, "reload", config=node["config"])
            time.sleep(2)
        require_condition(fetch_path(cluster, "/hello.txt")[0] == 200, "new requests fail")
        download.bytes_per_second = 0
        download.thread.join(20)
        assert download.outcome == "ok", f"{download.outcome or 'stalled'}: {download.offset} of {len(content)} bytes"
