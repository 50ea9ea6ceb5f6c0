"""CRED-2: a revoked edge keeps its clients waiting for tags and content that it can no longer get.

Trigger: the edge is revoked during a long download of a cached file, and a download of a file that it has not filled.
Expected: both end, so that the clients resume at another edge. Got: they stall for 5 minutes.
--pause makes the edge miss its revocation. --distant adds a round trip of 500 ms. --control revokes nothing.
"""

import asyncio
import os
import signal
import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import MIB, Cluster, create_content, reserve_base_port
from regressions.support.http_client import SlowDownload, fetch_paths
from regressions.support.tcp_proxies import delay_origin_links


@pytest.mark.bug("H93")
@pytest.mark.bug("H93", "--pause")
@pytest.mark.bug("H93", "--pause", "--distant")
def test_revoked_edge_stalls_downloads():
    files = {"/cached": create_content(1, MIB) * 130, "/cold": create_content(2, 40 * MIB)}

    with Cluster(3, 1) as cluster:
        edge = cluster.edges[0]
        cluster.publish_files(files)
        outcomes = asyncio.run(fetch_paths(cluster, edge, files, ["/cached"], timeout=120))
        require_condition(outcomes == {"ok": 1}, f"the first download gave {outcomes}")
        if "--distant" in ARGUMENTS:
            delay_origin_links(cluster, [edge], reserve_base_port(), 0.25)
        downloads = {path: SlowDownload(cluster, edge, path, content) for path, content in files.items()}
        time.sleep(5)
        (pid,) = cluster.list_pids(edge)
        if "--pause" in ARGUMENTS:
            os.kill(pid, signal.SIGSTOP)
            time.sleep(10)  # Its poll for revocations ends after 8 s.
        if not IS_CONTROL:
            result = cluster.run_command("revoke", edge["name"])
            require_condition(result.returncode == 0, result.output)
        os.kill(pid, signal.SIGCONT)
        for download in downloads.values():
            download.bytes_per_second = 0
        start_time = time.monotonic()
        outcomes = {path: download.finish_download() for path, download in downloads.items()}
        duration = time.monotonic() - start_time
    assert not any(outcome.startswith(("TimeoutError", "WRONG")) for outcome in outcomes.values()), (
        f"outcomes after {duration:.0f} s: {outcomes}"
    )
