"""P5, ADM-2 (H4): after a download of a new file was aborted, further ones are queued without limit instead of being refused.

Trigger: one client starts and aborts each of 30 new files of 24 MiB. Clients then request each file once, five a second, which is ten
times the origin's uplink cap (100 Mbit/s).
Expected: over a quarter get 503, although each file's start is cached, and no admitted download waits 10 s for a byte.
--control omits the aborted downloads.
"""

import asyncio
import collections
import time

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import KIB, MIB, Cluster, create_content
from regressions.support.http_client import Connection

MAX_STALL = 10


async def start_download(cluster, path, source_address, buffer_size):
    connection = await Connection.open(cluster, cluster.edges[0], source_address, buffer_size)
    connection.send_request(path)
    return connection, (await connection.read_head())[0]


@pytest.mark.bug("H63")
def test_aborts_disable_cold_admission():
    suffix = create_content(0, 24 * MIB)
    files = {f"/{index}.iso": b"%8d" % index + suffix for index in range(30)}

    async def measure_max_stall(connection):
        """Reads a file's body, and returns the longest wait for a byte, or infinity after a cut."""
        remaining_length, max_stall = len(files["/0.iso"]), 0
        while remaining_length:
            start_time = time.monotonic()
            if not (data := await connection.reader.read(MIB)):
                return float("inf")
            max_stall, remaining_length = max(max_stall, time.monotonic() - start_time), remaining_length - len(data)
        return max_stall

    async def count_statuses(cluster):
        for path in [] if IS_CONTROL else files:
            connection, _ = await start_download(cluster, path, "127.2.0.1", 64 * KIB)
            connection.close()
            await asyncio.sleep(0.6)
        await asyncio.sleep(3)
        statuses, tasks = collections.Counter(), []
        for index, path in enumerate(files):
            connection, status = await start_download(cluster, path, f"127.1.{index}.1", 256 * KIB)
            statuses[status] += 1
            if status == 200:
                tasks.append(asyncio.create_task(measure_max_stall(connection)))
            await asyncio.sleep(0.2)
        return statuses, max(await asyncio.gather(*tasks))

    with Cluster(origin_settings=["admission.uplink_megabits_per_second=100", "workers=1"]) as cluster:
        cluster.publish_files(files)
        statuses, max_stall = asyncio.run(count_statuses(cluster))
    assert statuses[503] > len(files) / 4 and max_stall < MAX_STALL, (
        f"statuses {dict(statuses)}; the longest stall of an admitted download was {max_stall:.1f} s"
    )
