"""SEC-10, X31: with many exact redirects to `/`, one client's range requests stall an origin and other clients' requests.

Trigger: 15,000 retired URLs redirect to `/` (the first argument changes the count). One client has four connections,
each with a pipeline of 200 range requests.
Expected, as in release 0.3.0: other clients are served at once. Got: each range request takes a lookup per redirect.
The limit is on the origin's mean CPU time for the four pipelines: the delay that they cause, without that of the machine's load.
--control has 10 redirects.
"""

import asyncio
import contextlib
import os
import statistics
import sys
import time

from client_support import IS_CONTROL, apply_settings
from harness import CONNECTION_ERRORS, BackgroundLoad, Cluster, Connection, report_result

REDIRECT_COUNT = 10 if IS_CONTROL else int(sys.argv[1]) if sys.argv[1:] else 15_000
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
    """Returns the origin's mean CPU time for one round of four pipelines, in seconds."""
    end_time, tick_counts = time.monotonic() + DURATION_SECONDS, []
    while time.monotonic() < end_time:
        start_ticks = cluster.get_usage(cluster.origins[0])["cpu_ticks"]
        await asyncio.gather(*(request_ranges(cluster) for _ in range(4)))
        tick_counts.append(cluster.get_usage(cluster.origins[0])["cpu_ticks"] - start_ticks)
        await asyncio.sleep(0.2)
    return statistics.mean(tick_counts) / os.sysconf("SC_CLK_TCK")


with Cluster() as cluster:
    apply_settings(
        cluster, "".join(map('[[location]]\npath = "/o/{}"\nredirect = "/"\n'.format, range(REDIRECT_COUNT)))
    )
    load = BackgroundLoad(cluster, cluster.edges, {"/hello.txt": b"hello\n"}, interval=0.05)
    cpu_seconds = asyncio.run(run_connections(cluster))
    outcomes, _ = load.stop_load()
report_result(
    set(outcomes) == {"ok"} and cpu_seconds < 0.25,
    f"a round took {cpu_seconds:.3f} s of CPU time; other clients: {outcomes}",
)
