"""P5, ADM-9: after edges die, requests for popular files are admitted however far the fill is behind, and the downloads stall.

Trigger: three edges together cache 60 files of 4 MiB, each of which is requested every 1.5 s. Two edges die, and the third
has room for half of the files. The uplink cap is 50 Mbit/s.
Expected: the excess gets 503, and no admitted download waits for over 8 s.
Got: over four fifths are admitted, and downloads wait for over 10 s. A file that was served in the last 2 s is exempt from the check of
the fill's delay, and each admitted request renews that exemption.
--control kills no edge.
"""

import asyncio
import collections
import os
import random
import signal
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, Cluster, signal_node
from regressions.support.http_client import CONNECTION_ERRORS, Connection, fetch_path

FILE_COUNT, FILE_SIZE, REQUESTS_PER_SECOND = 60, 4 * MIB, 40
HEALTHY_SECONDS, DEGRADED_SECONDS, MAX_STALL_SECONDS = 4, 20, 8


async def download_file(cluster, edge, index):
    """Returns the outcome and the longest wait for body bytes."""
    max_stall, connection = 0, None
    try:
        connection = await Connection.open(cluster, edge, f"127.{1 + index // 250}.{index % 250}.1")
        connection.send_request(f"/{index % FILE_COUNT}.deb")
        status, headers = await connection.read_head()
        remaining_length, progress_time = int(headers["content-length"]), time.monotonic()
        while remaining_length and (data := await connection.reader.read(MIB)):
            remaining_length -= len(data)
            max_stall, progress_time = max(max_stall, time.monotonic() - progress_time), time.monotonic()
        return "cut" if remaining_length else status, max_stall
    except CONNECTION_ERRORS as error:
        return type(error).__name__, max_stall
    finally:
        connection and connection.close()


async def run_clients(cluster):
    downloads, live_edges, start_time = [], cluster.edges, time.monotonic()
    for index in range((HEALTHY_SECONDS + DEGRADED_SECONDS) * REQUESTS_PER_SECOND):
        await asyncio.sleep(start_time + index / REQUESTS_PER_SECOND - time.monotonic())
        if index == HEALTHY_SECONDS * REQUESTS_PER_SECOND and not IS_CONTROL:
            live_edges = cluster.edges[:1]
            for edge in cluster.edges[1:]:
                signal_node(cluster, edge, signal.SIGKILL)
        downloads.append(asyncio.create_task(download_file(cluster, random.choice(live_edges), index)))
    return await asyncio.wait_for(asyncio.gather(*downloads), 120)


@pytest.mark.bug("H634")
def test_popular_files_escape_refill_admission():
    with Cluster(edge_count=3, edge_settings=["cache.memory_size=32MiB", "cache.disk_size=128MiB"]) as cluster:
        origin = cluster.origins[0]
        cluster.publish_files({f"{index}.deb": os.urandom(FILE_SIZE) for index in range(FILE_COUNT)})
        # The edges are filled before the cap applies, only to save time.
        for edge in cluster.edges:
            for index in range(FILE_COUNT):
                require_condition(fetch_path(cluster, f"/{index}.deb", edge=edge)[0] == 200, "a file is not served")
        cluster.edit_config(origin, r"uplink_megabits_per_second = \d+", "uplink_megabits_per_second = 50")
        require_condition(cluster.restart_node(origin).returncode == 0, "the origin did not restart")
        time.sleep(3)
        results = asyncio.run(run_clients(cluster))
    outcomes = collections.Counter(outcome for outcome, _ in results)
    max_stall = max(stall for _, stall in results)
    print(f"outcomes {dict(outcomes)}; longest stall of an admitted download {max_stall:.1f} s")
    require_condition(outcomes[200] > HEALTHY_SECONDS * REQUESTS_PER_SECOND // 2, "too few downloads were admitted")
    assert max_stall < MAX_STALL_SECONDS
