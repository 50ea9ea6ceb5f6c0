"""P5, ADM-2: while one client keeps a response of each new file open unread, other requests for them are never refused.

Trigger: clients request 30 new files of 24 MiB at ten times the uplink cap. Expected: over a quarter get 503.
--control closes the unread responses first.
"""

import asyncio

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import KIB, MIB, DeployedCluster, create_content
from regressions.support.http_client import Connection


async def start_download(cluster, path, source_address, buffer_size):
    connection = await Connection.open(cluster, cluster.edges[0], source_address, buffer_size)
    connection.send_request(path)
    return connection, (await connection.read_head())[0]


async def discard_body(connection):
    while await connection.reader.read(MIB):
        pass


async def count_refusals(cluster, paths):
    unread_connections, statuses, readers = [], [], []
    for path in paths:
        connection, status = await start_download(cluster, path, "127.2.0.1", 64 * KIB)
        require_condition(status == 200, f"{path} got status {status}")
        unread_connections.append(connection)
        await asyncio.sleep(1)
    for connection in unread_connections * IS_CONTROL:
        connection.close()
    await asyncio.sleep(3)
    for index, path in enumerate(paths):
        connection, status = await start_download(cluster, path, f"127.1.{index}.1", 256 * KIB)
        statuses.append(status)
        readers.append(asyncio.create_task(discard_body(connection)))
        await asyncio.sleep(0.2)
    return statuses.count(503)


@pytest.mark.bug("H4")
def test_unread_responses_disable_cold_admission():
    suffix = create_content(0, 24 * MIB)
    files = {f"/{index}.iso": b"%8d" % index + suffix for index in range(30)}
    with DeployedCluster(origin_settings=["admission.uplink_megabits_per_second=100", "workers=1"]) as cluster:
        cluster.publish_files(files)
        assert asyncio.run(count_refusals(cluster, files)) > len(files) / 4
