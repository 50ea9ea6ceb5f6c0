"""SEC-10, ADM-3: below a redirect that has moved, one client's long paths stall an origin and other clients' requests.

Trigger: `/latest` has redirected to 30 releases in turn. One client sends wget's range request for a path of 8,000
components below it, on 100 connections. The origin looks up every prefix of that path below each former target, although
no path can have over 256 components. Admission counts such a request like any other.
With `--control`, the same requests go to a prefix without a redirect.
"""

import asyncio
import contextlib
import os
import time

import pytest

from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.cluster import Cluster
from regressions.support.commands import apply_settings
from regressions.support.http_client import CONNECTION_ERRORS, BackgroundLoad, Connection

RELEASE_COUNT, CONNECTION_COUNT, PIPELINE_DEPTH, ROUND_COUNT = 30, 100, 2, 4
LONG_PATH = ("/absent" if IS_CONTROL else "/latest") + "/a" * 8000


async def request_long_paths(connection):
    """Returns the number of responses."""
    response_count = 0
    with contextlib.suppress(*CONNECTION_ERRORS), contextlib.closing(connection):
        for _ in range(PIPELINE_DEPTH):
            connection.send_request(LONG_PATH, "User-Agent: Wget/1.21\r\nRange: bytes=5-\r\n")
        for _ in range(PIPELINE_DEPTH):
            await connection.read_response()
            response_count += 1
    return response_count


async def run_rounds(cluster):
    response_count = 0
    for _ in range(ROUND_COUNT):
        connections = [await Connection.open(cluster, cluster.edges[0], "127.9.0.1") for _ in range(CONNECTION_COUNT)]
        response_count += sum(await asyncio.gather(*map(request_long_paths, connections)))
    return response_count


@pytest.mark.bug("X712")
def test_long_path_is_slow_at_moved_redirect():
    with Cluster(origin_settings=["concentrate_load=true", "admission.uplink_megabits_per_second=2500"]) as cluster:
        cluster.publish_files({f"releases/{index}/a.iso": bytes([index]) * 100 for index in range(RELEASE_COUNT)})
        for index in range(RELEASE_COUNT):
            apply_settings(cluster, f'[[location]]\nprefix = "/latest"\nredirect = "/releases/{index}"\n')
        load = BackgroundLoad(cluster, cluster.edges, {"/hello.txt": b"hello\n"}, interval=0.05)
        while load.outcomes.total() < 20:
            time.sleep(0.1)
        start_ticks = cluster.get_usage(cluster.origins[0])["cpu_ticks"]
        response_count = asyncio.run(run_rounds(cluster))
        cpu_seconds = (cluster.get_usage(cluster.origins[0])["cpu_ticks"] - start_ticks) / os.sysconf("SC_CLK_TCK")
        outcomes, _ = load.stop_load()
    require_condition(response_count > 0, "no long path was answered")
    report = (
        f"each of {response_count} requests took {1000 * cpu_seconds / response_count:.1f} ms of CPU time; "
        f"other clients: {outcomes}, up to {load.max_latency} s"
    )
    log_line(report)
    assert set(outcomes) == {"ok"} and (cpu_seconds / response_count < 0.003 or load.max_latency < 1), report
