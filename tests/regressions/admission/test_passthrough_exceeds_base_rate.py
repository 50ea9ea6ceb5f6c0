"""ADM-5: with its budget used up, passthrough runs faster than `passthrough_base_rate`.

Trigger: 40 TLS 1.3 clients download a 20 MiB file at once. admission.passthrough_burst is 64 MiB, to shorten the run.
Expected: at most 64 MiB plus 1 MiB/s, because nothing is tagged.
Got: about 1.5 MiB/s. Starved bodies share the base rate as a deficit, which does not reduce the refill that other bodies take.
--control downloads the file on one connection at a time.
"""

import asyncio
import time

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import MIB, Cluster, create_content
from regressions.support.http_client import Connection, create_passthrough_context

BURST_SIZE, DURATION = 64 * MIB, 60


@pytest.mark.bug("B4")
def test_passthrough_exceeds_base_rate():
    content = create_content(1, 20 * MIB)
    received_length = 0

    async def download_repeatedly(cluster, connection):
        nonlocal received_length
        while True:
            connection.send_request("/image.iso")
            status, headers = await connection.read_head()
            remaining_length = int(headers["content-length"])
            while remaining_length and (data := await connection.reader.read(remaining_length)):
                remaining_length -= len(data)
                received_length += len(data) * (status == 200)
            await asyncio.sleep(1)

    async def sample_lengths(cluster):
        context = create_passthrough_context(cluster)
        connections = [
            await Connection.open(cluster, cluster.edges[0], f"127.1.{index}.1", tls_context=context)
            for index in range(1 if IS_CONTROL else 40)
        ]
        start_time, samples = time.monotonic(), []
        tasks = [asyncio.create_task(download_repeatedly(cluster, connection)) for connection in connections]
        for _ in range(2):
            await asyncio.sleep(DURATION / 2)
            samples.append(received_length)
        for task in tasks:
            task.cancel()
        return samples, time.monotonic() - start_time

    with Cluster(origin_settings=[f"admission.passthrough_burst={BURST_SIZE // MIB}MiB"]) as cluster:
        cluster.publish_files({"/image.iso": content})
        (middle_length, total_length), duration = asyncio.run(sample_lengths(cluster))
    limit = BURST_SIZE + MIB * duration
    assert total_length <= limit * 1.02, (
        f"clients received {total_length / MIB:.0f} MiB in {duration:.0f} s, with a limit of {limit / MIB:.0f} MiB; the second half ran at {(total_length - middle_length) / MIB / (duration / 2):.2f} MiB/s"
    )
