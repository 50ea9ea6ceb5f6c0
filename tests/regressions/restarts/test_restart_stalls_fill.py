"""U7: an origin's restart in place stalls downloads of files that no edge has.

Clients download new files that are too large to be pushed, each once, while three origins restart in turn. Nearly
every restart stalls the fills at that origin for 1.5 to 2 s. `--control` omits the restarts.
"""

import asyncio
import time

import pytest

from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.cluster import Cluster, create_content
from regressions.support.http_client import fetch_paths

MAX_SECONDS = 1


async def measure_download(cluster, files, path):
    start_time = time.monotonic()
    outcomes = await fetch_paths(cluster, cluster.edges[0], files, [path], connection_count=1)
    require_condition(not any(outcome.startswith("WRONG") for outcome in outcomes), f"{path}: {outcomes}")
    return time.monotonic() - start_time if outcomes == {"ok": 1} else float("inf")


async def measure_longest_download(cluster, origin, files):
    restart = asyncio.ensure_future(asyncio.sleep(3) if IS_CONTROL else asyncio.to_thread(cluster.restart_node, origin))
    downloads = []
    for path in files:
        downloads.append(asyncio.create_task(measure_download(cluster, files, path)))
        await asyncio.sleep(0.1)
        if restart.done():
            break
    result = await restart
    require_condition(IS_CONTROL or result.returncode == 0, f"restart: {result}")
    return max(await asyncio.gather(*downloads))


@pytest.mark.bug("U7")
def test_restart_stalls_fill():
    with Cluster(origin_count=3) as cluster:
        durations = []
        # The bug stalls downloads at most restarts, and a busy machine at some.
        for round_index, origin in enumerate(cluster.origins * 2):
            files = {f"/{round_index}/{index}": create_content((round_index, index), 1_100_000) for index in range(35)}
            cluster.publish_files(files)
            durations.append(round(asyncio.run(measure_longest_download(cluster, origin, files)), 2))
            log_line(f"restart {round_index}: the longest download took {durations[-1]} s")
        timely_count = sum(duration < MAX_SECONDS for duration in durations)
        assert timely_count >= 4, f"the longest download of each restart took {durations} s"
