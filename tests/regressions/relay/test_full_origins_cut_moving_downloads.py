"""AVL-3, ADM-2, ADM-8: when an origin dies while idle connections fill the others, its running downloads are cut.

Trigger: three origins allow 100 connections each. Ten downloads have run for 2 s at 2 MB/s, and apt clients, which each
fetch one file and stay connected, fill the rest. The downloads' origin dies. The idle clients leave 10 s later.
Expected: running responses come first, so each download finishes, if need be after waiting for room.
Got: the other origins refuse each move, exactly as they refuse a new client. The edge takes 3 s of such refusals for a
lost descriptor, and cuts the download once its tags are used up.
--control leaves the other origins half empty.
"""

import asyncio
import collections
import os
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, Cluster, find_serving_origin
from regressions.support.http_client import CONNECTION_ERRORS, Connection, SlowDownload

MAX_CONNECTIONS, DOWNLOAD_COUNT = 100, 10
APT_HEADER = "User-Agent: Debian APT-HTTP/1.3 (2.6.1)\r\n"


async def open_idle_connections(cluster, count):
    connections = []
    for index in range(count):
        try:
            connection = await Connection.open(cluster, cluster.edges[0], f"127.{1 + index // 200}.{index % 200}.1")
            await connection.get_response("/hello.txt", APT_HEADER)
            connections.append(connection)
        except CONNECTION_ERRORS:
            await asyncio.sleep(0.01)
    return connections


async def run_scenario(cluster, content):
    # These keep room for the downloads, which start last so that their age is known.
    placeholders = await open_idle_connections(cluster, DOWNLOAD_COUNT + 15)
    home = find_serving_origin(cluster)
    idle_connections = await open_idle_connections(cluster, 2 * MAX_CONNECTIONS if IS_CONTROL else 4 * MAX_CONNECTIONS)
    for connection in placeholders:
        connection.close()
    await asyncio.sleep(2)
    downloads = [
        SlowDownload(cluster, cluster.edges[0], "/image.iso", content, 2_000_000) for _ in range(DOWNLOAD_COUNT)
    ]
    require_condition(all(download.status == 200 for download in downloads), "a download was refused")
    await asyncio.sleep(2)
    counts = {origin["name"]: cluster.sum_metrics(origin, "origin_(open_)?connections$") for origin in cluster.origins}
    print(f"result: connections {counts}; killing {home['name']}")
    cluster.kill_node(home)
    await asyncio.sleep(10)
    for connection in idle_connections:
        connection.close()
    await asyncio.sleep(0.1)
    return downloads


@pytest.mark.bug("H628")
def test_full_origins_cut_moving_downloads():
    settings = ["concentrate_load=true", f"admission.max_connections={MAX_CONNECTIONS}"]
    with Cluster(origin_count=3, origin_settings=settings) as cluster:
        content = os.urandom(130 * MIB)
        cluster.publish_files({"image.iso": content})
        time.sleep(1)
        downloads = asyncio.run(run_scenario(cluster, content))
        outcomes = [download.finish_download() for download in downloads]
    print(f"outcomes {outcomes}")
    assert collections.Counter(outcomes) == {"ok": DOWNLOAD_COUNT}
