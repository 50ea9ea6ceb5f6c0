"""OPS-3, OPS-1, AVL-7: after 12 restarts in place within `drain_timeout`, an edge is ready but cannot fill.

Trigger: default settings; each process has one slow download when `splitkey restart` replaces it.
Expected: each restart is refused with no effect, or leaves an edge that serves cold files.
Got: `restart` exits 0 and /ready is 200, but cold downloads get a 200 head and hang. The replaced processes keep
their idle control and fill connections, which use up the edge's 64 connections at the origin.
--control starts no slow download.
"""

import asyncio
import time

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import MIB, Cluster, create_content
from regressions.support.http_client import SlowDownload, fetch_paths

RESTART_COUNT = 13


@pytest.mark.bug("H20")
def test_edge_cannot_fill_after_restarts():
    files = {f"/{index}.deb": create_content(index, 5 * MIB // 2) for index in range(RESTART_COUNT + 1)}
    image = create_content("image", 30 * MIB)

    with Cluster() as cluster:
        edge = cluster.edges[0]
        cluster.publish_files({**files, "/live.iso": image})
        for restart_count, path in enumerate(files):
            # The takedown poll opens its connection after 5 s.
            time.sleep(5.5)
            outcomes = asyncio.run(fetch_paths(cluster, edge, files, [path], timeout=40))
            if outcomes != {"ok": 1}:
                readiness = cluster.get_endpoint(edge, "/ready").strip()
                pytest.fail(
                    f"after {restart_count} restarts, /ready is 200 ({readiness!r}), but a cold download gave {outcomes} within 40 s"
                )
            if not IS_CONTROL:
                SlowDownload(cluster, edge, "/live.iso", image, 50_000)
            result = cluster.restart_node(edge)
            if result.returncode:
                break
    print(
        f"the edge served a cold file after each of {restart_count} restarts; the last command printed {result.output!r}"
    )
