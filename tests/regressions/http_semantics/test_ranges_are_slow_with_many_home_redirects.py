"""SEC-10, X31: with many exact redirects to `/`, one client's range requests stall an origin and other clients' requests.

Trigger: 15,000 retired URLs redirect to `/` (the first argument changes the count). One client has four connections,
each with a pipeline of 200 range requests.
Expected, as in release 0.3.0: other clients are served at once. Got: each range request takes a lookup per redirect.
The limits are on other clients' latency, and on the origin's CPU time for the four pipelines.
--control has 10 redirects.
"""

import asyncio
import contextlib
import os
import statistics
import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL
from regressions.support.cluster import Cluster
from regressions.support.commands import apply_settings
from regressions.support.http_client import CONNECTION_ERRORS, BackgroundLoad, Connection

DURATION_SECONDS, PIPELINE_DEPTH = 10, 200


async def request_ranges(cluster):
    with contextlib.suppress(*CONNECTION_ERRORS):
        connection = await Connection.open(cluster, cluster.edges[0])
        with contextlib.closing(connection):
            for _ in range(PIPELINE_DEPTH):
                connection.send_request("/hello.txt", "Range: bytes=1-2\r\n")
            for _ in range(PIPELINE_DEPTH):
                await connection.read_response()


async def run_connections(cluster):
    """Returns the origin's CPU time for each round of four pipelines, in seconds."""
    end_time, tick_counts = time.monotonic() + DURATION_SECONDS, []
    while time.monotonic() < end_time:
        start_ticks = cluster.get_usage(cluster.origins[0])["cpu_ticks"]
        await asyncio.gather(*(request_ranges(cluster) for _ in range(4)))
        tick_counts.append(cluster.get_usage(cluster.origins[0])["cpu_ticks"] - start_ticks)
        await asyncio.sleep(0.2)
    return [count / os.sysconf("SC_CLK_TCK") for count in tick_counts]


@pytest.mark.bug("X34")
def test_ranges_are_slow_with_many_home_redirects():
    REDIRECT_COUNT = 10 if IS_CONTROL else int(ARGUMENTS[0]) if ARGUMENTS else 15_000

    with Cluster() as cluster:
        apply_settings(
            cluster, "".join(map('[[location]]\npath = "/o/{}"\nredirect = "/"\n'.format, range(REDIRECT_COUNT)))
        )
        load = BackgroundLoad(cluster, cluster.edges, {"/hello.txt": b"hello\n"}, interval=0.05)
        # Each worker parses new settings at its next request, whatever the path.
        while load.outcomes.total() < 200:
            time.sleep(0.1)
        durations = asyncio.run(run_connections(cluster))
        outcomes, _ = load.stop_load()
    assert (
        set(outcomes) == {"ok"} and load.max_latency < 1 and statistics.mean(durations) < 0.25 and max(durations) < 1
    ), (
        f"a round took {statistics.mean(durations):.3f} s of CPU time, "
        f"up to {max(durations):.2f} s; other clients: {outcomes}, up to {load.max_latency} s"
    )
