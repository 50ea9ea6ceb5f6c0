"""ADM-6: an origin refuses a burst of downloads before it knows the rate of any client.

Trigger: an origin with one worker; 2,000 open connections request a large file at once, and read almost nothing.
Expected: those that exceed the capacity at the assumed 10 Mbit/s each wait for the first measured rates, which take at least 0.5 s.
Got: 503 `tag_work` at once.
--control opens 500 connections.
"""

import asyncio
import time

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import KIB, MIB, Cluster, create_content
from regressions.support.http_client import Connection

CLIENT_COUNT = 500 if IS_CONTROL else 2000
MIN_MEASUREMENT_SECONDS = 0.5


async def count_prompt_refusals(cluster):
    connections = [
        await Connection.open(cluster, cluster.edges[0], f"127.1.{index % 250}.1", receive_buffer_size=16 * KIB)
        for index in range(CLIENT_COUNT)
    ]
    for connection in connections:
        connection.writer.transport.pause_reading()
    start_time = time.monotonic()
    for connection in connections:
        connection.send_request("/image")
    refusal_count = 0
    while True:
        count = cluster.sum_metrics(cluster.origins[0], "origin_refusals_total.*tag_work")
        if time.monotonic() >= start_time + MIN_MEASUREMENT_SECONDS:
            break
        refusal_count = count
    # Every request gets an answer, whichever it is.
    for connection in connections:
        connection.writer.transport.resume_reading()
        await asyncio.wait_for(connection.read_head(), 60)
        connection.close()
    return refusal_count


@pytest.mark.bug("B1063")
def test_burst_is_refused_by_assumed_rates():
    with Cluster(origin_settings=["workers=1", "http.idle_timeout=5m", "http.request_timeout=5m"]) as cluster:
        cluster.publish_files({"image": create_content(1, 70 * MIB)})
        refusal_count = asyncio.run(count_prompt_refusals(cluster))
    assert refusal_count == 0, f"{refusal_count:.0f} downloads got 503 within {MIN_MEASUREMENT_SECONDS} s"
