"""CACHE-4: while more clients wait for fills than a next hop has budget for, an edge keeps every filled segment in memory.

Trigger: no fault, default uplink cap. 40 clients each download a different cold file of 32 MiB through an edge with a
memory tier of 128 MiB.
Expected: the edge grows by at most the memory tier, one fill budget (32 MiB) and the disk's write queue (64 MiB).
Got: it grows at the rate of the fill, by about the size of all files. A fill that was queued as read-ahead and then
became a waiter's keeps its first entry in the scheduler's queue, and that entry holds all 2 MiB of the segment.
--control downloads the same files four at a time.
"""

import asyncio
import collections
import os

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, Cluster
from regressions.support.http_client import Connection

FILE_COUNT, FILE_SIZE = 40, 32 * MIB
MEMORY_SIZE_MIB, FILL_BUDGET_MIB, WRITE_QUEUE_MIB, ALLOCATOR_MARGIN_MIB = 128, 32, 64, 160


@pytest.mark.bug("X617", xfail=True)
def test_queued_fills_exceed_edge_memory():
    outcomes, memory_samples = collections.Counter(), []

    async def download_file(cluster, index, semaphore):
        async with semaphore:
            connection = await Connection.open(cluster, cluster.edges[0], f"127.1.{index}.1")
            connection.send_request(f"/{index}.iso")
            status, headers = await connection.read_head()
            remaining_length = int(headers["content-length"])
            while remaining_length and (data := await connection.reader.read(MIB)):
                remaining_length -= len(data)
            connection.close()
            outcomes["cut" if remaining_length else status] += 1

    async def run_clients(cluster):
        semaphore = asyncio.Semaphore(4 if IS_CONTROL else FILE_COUNT)
        downloads = asyncio.gather(*(download_file(cluster, index, semaphore) for index in range(FILE_COUNT)))
        for _ in range(600):
            memory_samples.append(cluster.get_usage(cluster.edges[0])["anonymous_mib"])
            if (await asyncio.wait([downloads], timeout=0.2))[0]:
                break
        await asyncio.wait_for(downloads, 1)

    with Cluster(
        origin_settings=["admission.uplink_megabits_per_second=2500", "tagging.memory_cache_size=64MiB"],
        edge_settings=[f"cache.memory_size={MEMORY_SIZE_MIB}MiB", "cache.disk_size=128MiB"],
    ) as cluster:
        for index in range(FILE_COUNT):
            cluster.publish_files({f"{index}.iso": os.urandom(MIB) * (FILE_SIZE // MIB)})
        asyncio.run(run_clients(cluster))
    growth_mib = max(memory_samples) - memory_samples[0]
    print(f"outcomes {dict(outcomes)}; anonymous memory of the edge in MiB, each second: {memory_samples[::5]}")
    require_condition(outcomes[200] >= FILE_COUNT * 2 // 3, f"too few downloads were admitted: {outcomes}")
    assert growth_mib <= MEMORY_SIZE_MIB + FILL_BUDGET_MIB + WRITE_QUEUE_MIB + ALLOCATOR_MARGIN_MIB
