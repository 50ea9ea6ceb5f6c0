"""ADM-2, ADM-3: one address that sends many cheap requests takes the uplink from running downloads at other edges.

Trigger: the uplink cap is 100 Mbit/s. A cold image is being downloaded at 2 MB/s through edge 1. One address then requests
500 short ranges of a cached file through edge 0, on 4 connections and one request at a time on each.
Expected: running responses come first, and the flooding prefix is refused, so the download keeps at least half its rate.
Got: the flood takes over 90% of the cap, and the download falls to a fraction of its rate.
Relay traffic has priority over fill up to 94% of the cap, whoever causes it. --control omits the flood.
"""

import asyncio
import collections
import contextlib
import time

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import MIB, Cluster, create_content
from regressions.support.http_client import CONNECTION_ERRORS, Connection, SlowDownload

CAP_MEGABITS, BYTES_PER_SECOND, WARM_UP_SECONDS, DURATION = 100, 2_000_000, 12, 20
RANGE_HEADER = "Range: bytes=" + ",".join(f"{offset}-{offset}" for offset in range(0, 200_000, 400)) + "\r\n"


@pytest.mark.bug("X13")
def test_request_flood_starves_fill():
    image = create_content("image", 100 * MIB)
    statuses = collections.Counter()

    async def request_ranges(cluster):
        while True:
            try:
                connection = await Connection.open(cluster, cluster.edges[0], "127.1.0.1")
                with contextlib.closing(connection):
                    while True:
                        status, _, _ = await connection.get_response("/primary.zck", RANGE_HEADER)
                        statuses[status] += 1
            except CONNECTION_ERRORS:
                await asyncio.sleep(0.05)

    async def measure_rate(cluster, download):
        tasks = [asyncio.create_task(request_ranges(cluster)) for _ in range(0 if IS_CONTROL else 4)]
        await asyncio.sleep(WARM_UP_SECONDS)
        statuses.clear()
        start_offset = download.offset
        await asyncio.sleep(DURATION)
        for task in tasks:
            task.cancel()
        return (download.offset - start_offset) / DURATION

    with Cluster(edge_count=2, origin_settings=[f"admission.uplink_megabits_per_second={CAP_MEGABITS}"]) as cluster:
        cluster.publish_files({"/live.iso": image, "/primary.zck": create_content("index", 200_000)})
        download = SlowDownload(cluster, cluster.edges[1], "/live.iso", image, BYTES_PER_SECOND)
        time.sleep(3)
        rate = asyncio.run(measure_rate(cluster, download))
    assert rate >= BYTES_PER_SECOND / 2, (
        f"the running download got {rate / 1000:.0f} of {BYTES_PER_SECOND // 1000} kB/s for {DURATION} s, while the flood got the statuses {dict(statuses)}"
    )
