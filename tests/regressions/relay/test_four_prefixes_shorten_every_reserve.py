"""AVL-5, AVL-4: aborted downloads of four client prefixes take the outage reserve of every other client.

Trigger: four /24 networks each abort ten downloads after 10 MB, and a fifth aborts one. Another client then reads at
1 MB/s for 8 s, and the origin pauses.
Expected: the edge has tags for about 2 minutes of that download. Got: for a few seconds.
--control makes the same aborts from one network.
"""

import asyncio
import contextlib
import signal
import time

import pytest

from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.cluster import KIB, MIB, signal_node
from regressions.support.http_client import Connection

IMAGE_SIZE = 256 * MIB


async def start_download(cluster, source_address, bytes_per_second, seconds):
    connection = await Connection.open(cluster, cluster.edges[0], source_address, 64 * KIB)
    connection.send_request("/image")
    require_condition((await connection.read_head())[0] == 200, "a download was refused")
    start_time, length = time.monotonic(), 0
    while length < bytes_per_second * seconds:
        length += len(await connection.reader.readexactly(64 * KIB))
        await asyncio.sleep(start_time + length / bytes_per_second - time.monotonic())
    return connection


async def abort_download(cluster, network_index):
    (await start_download(cluster, f"127.0.{1 if IS_CONTROL else network_index}.1", 2_000_000, 5)).close()


async def measure_reserve(cluster):
    await asyncio.gather(*(abort_download(cluster, index) for index in [1, 2, 3, 4] * 10 + [5]))
    await asyncio.sleep(1)
    connection, length = await start_download(cluster, "127.0.99.1", 1_000_000, 8), 0
    signal_node(cluster, cluster.origins[0], signal.SIGSTOP)
    with contextlib.suppress(OSError, TimeoutError):
        while data := await asyncio.wait_for(connection.reader.read(MIB), 2):
            length += len(data)
    return length


@pytest.mark.bug("X612", xfail=True)
def test_four_prefixes_shorten_every_reserve(cluster):
    cluster.publish_files({"image": bytes(IMAGE_SIZE)}, "--prefetch")
    length = asyncio.run(measure_reserve(cluster))
    log_line(f"reserve: {length / 1e6:.0f} MB")
    assert length > 60_000_000, f"the reserve covers {length / 1e6:.0f} s"
