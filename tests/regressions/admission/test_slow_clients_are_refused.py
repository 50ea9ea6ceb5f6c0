"""ADM-2: an origin that uses an eighth of its uplink cap refuses half of the clients of new files.

Trigger: default settings and no fault. 25 clients a second, each from its own /24, start different new files of 9 MB
and read at 100 kB/s.
Expected: no refusal, as with release 0.3.0, which sends a fifth of the cap.
Got: 503. Each response holds 8 MiB of the cold budget until its client has read them or for 5 s, although its edge fills
only about 2 MiB, at once. So an origin admits at most 14 such responses a second, whatever its uplink carries.
--control lets 8 clients a second start.
"""

import asyncio
import collections

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import KIB, Cluster, create_content
from regressions.support.http_client import Connection
from regressions.support.traffic import UplinkMeter

CLIENTS_PER_SECOND, CLIENT_COUNT = 8 if IS_CONTROL else 25, 120


async def start_download(cluster, index, path):
    await asyncio.sleep(index / CLIENTS_PER_SECOND)
    connection = await Connection.open(cluster, cluster.edges[0], f"127.1.{index}.1", 64 * KIB)
    connection.send_request(path)
    status, _ = await connection.read_head()
    for _ in range(60 if status == 200 else 0):
        await connection.reader.readexactly(10_000)
        await asyncio.sleep(0.1)
    connection.close()
    return status


@pytest.mark.bug("H53")
def test_slow_clients_are_refused():
    suffix = create_content(0, 9_000_000)
    files = {f"/{index}.deb": b"%8d" % index + suffix for index in range(CLIENT_COUNT)}

    async def count_statuses(cluster):
        downloads = (start_download(cluster, index, path) for index, path in enumerate(files))
        return dict(collections.Counter(await asyncio.gather(*downloads)))

    with Cluster() as cluster:
        cluster.publish_files(files)
        meter = UplinkMeter(cluster.origins[0])
        start_length = meter.get_sent_bytes()
        statuses = asyncio.run(count_statuses(cluster))
        megabits_per_second = (meter.get_sent_bytes() - start_length) * 8e-6 * CLIENTS_PER_SECOND / CLIENT_COUNT
    assert statuses.keys() == {200}, (
        f"statuses {statuses}; the origin sent at most {megabits_per_second:.0f} of 2500 Mbit/s on average"
    )
