"""ADM-3: one address that floods the uplink through one edge gets light clients of the other edges refused.

Trigger: one address downloads cold 4 MiB files on 24 connections through edge 0 of 4; the uplink cap is 100 Mbit/s.
Another prefix requests one cold 512 KiB package a second through the other edges (4% of the cap).
Expected: the flooding prefix is refused first, and the light one not at all.
Got: the light client gets 503 `uplink`. The flood's fills are made by the segments' owners, and count against those edges' clients.
--control omits the flood.
"""

import asyncio
import collections

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import KIB, MIB, Cluster, create_content
from regressions.support.http_client import Connection

REQUEST_COUNT = 25


async def request_path(cluster, edge, path, source_address, outcomes):
    connection = await Connection.open(cluster, edge, source_address)
    status, _, body = await connection.get_response(path)
    connection.close()
    outcomes["503 uplink" if status == 503 and b"(uplink)" in body else status] += 1
    return status


@pytest.mark.bug("B5")
def test_cold_flood_refuses_other_edges():
    flood_paths = [f"/flood/{index}" for index in range(120)]
    files = {path: create_content(path, 4 * MIB) for path in flood_paths} | {
        f"/pool/{index}": create_content(index, 512 * KIB) for index in range(REQUEST_COUNT)
    }
    flood_outcomes, light_outcomes = collections.Counter(), collections.Counter()

    async def run_flood(cluster):
        while flood_paths:
            path = flood_paths.pop()
            while await request_path(cluster, cluster.edges[0], path, "127.1.0.1", flood_outcomes) != 200:
                await asyncio.sleep(1)

    async def run_clients(cluster):
        flood = [asyncio.create_task(run_flood(cluster)) for _ in range(0 if IS_CONTROL else 24)]
        requests = []
        for index in range(REQUEST_COUNT):
            await asyncio.sleep(1)
            requests.append(
                asyncio.create_task(
                    request_path(cluster, cluster.edges[1 + index % 3], f"/pool/{index}", "127.2.0.1", light_outcomes)
                )
            )
        await asyncio.gather(*requests)
        for task in flood:
            task.cancel()

    with Cluster(
        edge_count=4,
        origin_settings=["admission.uplink_megabits_per_second=100"],
        edge_settings=["cache.memory_size=1GiB"],
    ) as cluster:
        cluster.publish_files(files)
        asyncio.run(run_clients(cluster))
    assert light_outcomes[200] >= REQUEST_COUNT - 1, (
        f"the light client got {dict(light_outcomes)}, and the flooding one {dict(flood_outcomes)}"
    )
