"""P5, ADM-7: with healthy edges, origin share is under 5% for popular content and responses over 25 kB.

Trigger: 30 clients read a cached image at 20 Mbit/s and disconnect after 3.5 s, as a mirror speed test does.
Expected: under 5%. Got: about 6.5%, nearly all of it tags of the outage reserve. With --control, they disconnect after 12 s.
"""

import asyncio
import os
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import KIB, MIB
from regressions.support.http_client import Connection
from regressions.support.traffic import get_egress_bytes, measure_share, start_cluster, start_egress_counter

DURATION, BYTES_PER_SECOND = 12 if IS_CONTROL else 3.5, 2_500_000


@pytest.mark.bug("B2")
def test_aborted_downloads_exceed_share():
    async def read_and_abort(index):
        connection = await Connection.open(cluster, cluster.edges[0], f"127.1.{index}.1", 64 * KIB)
        connection.send_request("/image.iso")
        require_condition((await connection.read_head())[0] == 200, "the download was refused")
        start_time, length = time.monotonic(), 0
        while time.monotonic() < start_time + DURATION:
            length += len(await connection.reader.readexactly(64 * KIB))
            await asyncio.sleep(start_time + length / BYTES_PER_SECOND - time.monotonic())
        connection.close()
        return length

    async def run_clients():
        return sum(await asyncio.gather(*map(read_and_abort, range(30))))

    with start_cluster() as cluster:
        cluster.publish_files({"image.iso": os.urandom(400 * MIB)})
        start_egress_counter(cluster)
        measure_share(cluster, "/image.iso", 1, 1)
        time.sleep(2)
        initial_bytes = get_egress_bytes()
        delivered_bytes = asyncio.run(run_clients())
        egress_bytes = get_egress_bytes() - initial_bytes
    assert egress_bytes < 0.05 * delivered_bytes, (
        f"origin share {egress_bytes / delivered_bytes:.1%} of {delivered_bytes} bytes"
    )
