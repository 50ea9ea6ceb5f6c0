"""REP-12: an origin without room for a confirmed file serves it from the other origins.

Trigger: one origin of three has a data directory of 30 MiB, and six files of 20 MiB are published.
Got: 28% of the requests had status 503, until the edges began to avoid that origin. `--control` gives it space.
"""

import asyncio
import collections
import subprocess
import time

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import MIB, Cluster, create_content
from regressions.support.http_client import Connection, classify_response

MOVE_TO_TMPFS = 'mv "$1" "$1.old"; mkdir "$1"; mount -t tmpfs -o size=$2 none "$1"; cp -a "$1.old/." "$1"'


@pytest.mark.bug("H107")
def test_full_origin_refuses_new_files():
    files = {f"/f{index}": create_content(index, 20 * MIB) for index in range(6)}
    with Cluster(origin_count=3, edge_count=4) as cluster:

        async def fetch_range(index):
            path, connection = f"/f{index % 6}", await Connection.open(cluster, cluster.edges[index % 4])
            response = await connection.get_response(path, "Range: bytes=0-999\r\n")
            connection.close()
            return classify_response(response, files[path], (0, 999))

        async def fetch_ranges():
            return await asyncio.gather(*map(fetch_range, range(120)))

        origin = cluster.origins[2]
        cluster.kill_node(origin)
        size = "400m" if IS_CONTROL else "30m"
        subprocess.run(["sh", "-ec", MOVE_TO_TMPFS, "sh", origin["data_directory"], size], check=True)
        cluster.start_node(origin)
        cluster.wait_until_ready(origin)
        # The edges link to the origin again in this time.
        time.sleep(8)
        cluster.publish_files(files)
        outcomes = collections.Counter()
        for _ in range(8):
            outcomes.update(asyncio.run(fetch_ranges()))
            time.sleep(1)
    assert set(outcomes) == {"ok"}, outcomes
