"""ADM-2, ADM-3: while one client downloads a cold image, clients of other prefixes get 503 for files that their edge has.

Trigger: `admission.uplink_megabits_per_second = 100`. Edge 1 has 12 packages of 6 MB. An unrelated edge restarts (a minute
without a request for them has the same effect). One client downloads a cold image at edge 0 as fast as it can, and two
clients a second start a package at edge 1, at 1 MB/s.
Expected: no refusal, as with release 0.3.0. The packages need no fill.
Got: 503. While any fill waits for the uplink, each response holds up to 8 MiB of the cold budget at its client's pace.
--control leaves out the image.
"""

import asyncio
import collections

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import KIB, MIB, Cluster, create_content
from regressions.support.http_client import Connection, SlowDownload, fetch_paths


async def download_package(cluster, index, path):
    await asyncio.sleep(1 + index / 2)
    connection = await Connection.open(cluster, cluster.edges[1], f"127.1.{index}.1", 64 * KIB)
    connection.send_request(path)
    status, _ = await connection.read_head()
    for _ in range(60 if status == 200 else 0):
        await connection.reader.readexactly(100_000)
        await asyncio.sleep(0.1)
    connection.close()
    return status


@pytest.mark.bug("H55")
def test_cached_files_are_refused_during_fill():
    packages = {f"/{index}.deb": create_content(index, 6_000_000) for index in range(12)}
    image = create_content("image", 150 * MIB)

    async def count_statuses(cluster):
        downloads = (download_package(cluster, index, path) for index, path in enumerate(packages))
        return dict(collections.Counter(await asyncio.gather(*downloads)))

    with Cluster(edge_count=3, region_count=3, origin_settings=["admission.uplink_megabits_per_second=100"]) as cluster:
        cluster.publish_files({**packages, "/live.iso": image})
        outcomes = asyncio.run(fetch_paths(cluster, cluster.edges[1], packages, packages, connection_count=1, depth=1))
        require_condition(outcomes == {"ok": len(packages)}, f"the first downloads gave {outcomes}")
        require_condition(cluster.restart_node(cluster.edges[2]).returncode == 0, "the restart failed")
        if not IS_CONTROL:
            SlowDownload(cluster, cluster.edges[0], "/live.iso", image, bytes_per_second=0)
        statuses = asyncio.run(count_statuses(cluster))
    assert statuses.keys() == {200}, f"the cached packages got {statuses}"
