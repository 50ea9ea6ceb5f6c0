"""P5, ADM-2, CACHE-3: after a burst of cold requests, an origin at its uplink cap spends most of it on fills that it has sent before.

Trigger: no fault. 6 edges share a cap of 50 Mbit/s, the same 8.3 Mbit/s each as 300 edges with the default cap.
420 clients each request a different cold file of 2 MiB at the same time.
Expected: each request is refused, or finishes within 150 s (840 MiB at the cap), and each file leaves the origin once.
Got: all are admitted. From 60 s on, the edges cancel fills that have queued at the origin and are in mid-transfer, and the
origin answers each retry from chunk 0, at the end of its queue. With 16 edges and 1,200 files, downloads are cut.
--control spreads the same requests over 30 s, so that the excess is refused.
"""

import asyncio
import collections
import contextlib
import os
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, Cluster, write_files
from regressions.support.http_client import Connection
from regressions.support.traffic import UplinkMeter

FILE_COUNT, FILE_SIZE = 420, 2 * MIB
TIMEOUT = 180


@pytest.mark.bug("H4")
def test_fill_collapses_at_uplink_cap():
    outcomes, delivered_length = collections.Counter(), 0

    async def download_file(connection, index):
        nonlocal delivered_length
        await asyncio.sleep(30 * index / FILE_COUNT if IS_CONTROL else 0)
        connection.send_request(f"/{index}.deb")
        status, headers = await connection.read_head()
        remaining_length = int(headers["content-length"])
        with contextlib.suppress(OSError):
            while remaining_length and (data := await connection.reader.read(remaining_length)):
                remaining_length -= len(data)
                delivered_length += len(data)
        outcomes["cut" if remaining_length else status] += 1

    async def run_clients(cluster):
        edges = cluster.edges
        connections = [
            await Connection.open(cluster, edges[index % len(edges)], f"127.1.{index % 250}.1")
            for index in range(FILE_COUNT)
        ]
        start_time = time.monotonic()
        await asyncio.wait(
            [asyncio.create_task(download_file(connection, index)) for index, connection in enumerate(connections)],
            timeout=TIMEOUT,
        )
        return time.monotonic() - start_time

    # The cache sizes only limit what this script needs of the machine.
    with Cluster(
        edge_count=6,
        origin_settings=["admission.uplink_megabits_per_second=50"],
        edge_settings=["cache.memory_size=512MiB", "cache.disk_size=64MiB"],
    ) as cluster:
        source_directory = cluster.directory / "source"
        write_files(source_directory, {f"{index}.deb": b"%d" % index for index in range(FILE_COUNT)})
        for path in source_directory.iterdir():
            os.truncate(path, FILE_SIZE)
        require_condition(cluster.run_command("publish", source_directory).returncode == 0, "the publish failed")
        meter = UplinkMeter(cluster.origins[0])
        start_bytes = meter.get_sent_bytes()
        duration = asyncio.run(run_clients(cluster))
        sent_length = meter.get_sent_bytes() - start_bytes
    outcomes["unfinished"] = FILE_COUNT - outcomes.total()
    assert outcomes[200] + outcomes[503] == FILE_COUNT and sent_length < 1.25 * delivered_length, (
        f"after {duration:.0f} s the outcomes are {dict(outcomes)}; the origin has sent {sent_length // MIB} MiB, and clients have received {delivered_length // MIB} MiB"
    )
