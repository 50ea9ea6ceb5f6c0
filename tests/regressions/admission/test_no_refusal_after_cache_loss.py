"""P5, ADM-2: when an edge loses its cache but keeps running, requests are queued without limit instead of being refused.

Trigger: 200 packages of 1.5 MiB were downloaded within the last minute. The edge's cache directory is deleted, which
CACHE-2 allows. Clients request each package once, at four times the origin's uplink cap (100 Mbit/s).
Expected: the excess gets 503 at once, and no admitted download waits 10 s for a byte (pacman's timeout).
Got: no 503, and long stalls. A blob that was served within a minute is exempt from every check of the fill queue,
however long that queue is, and each admitted response renews the exemption.
--control kills and starts the edge after the deletion, so the origin sees a link end.
"""

import asyncio
import collections
import time
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import KIB, MIB, Cluster, create_content
from regressions.support.disks import remove_live_directory
from regressions.support.http_client import Connection, fetch_paths

CAP_MEGABITS, PACKAGE_SIZE, MAX_STALL = 100, 1536 * KIB, 10
REQUEST_RATE = 4 * CAP_MEGABITS * 1e6 / 8 / PACKAGE_SIZE


async def download_file(cluster, index, path):
    """Returns the status, and the longest wait for a byte."""
    await asyncio.sleep(index / REQUEST_RATE)
    connection = await Connection.open(cluster, cluster.edges[0], f"127.1.{index}.1")
    connection.send_request(path)
    status, headers = await connection.read_head()
    max_stall, remaining_length = 0, int(headers["content-length"])
    while remaining_length:
        start_time = time.monotonic()
        data = await connection.reader.read(MIB)
        require_condition(data, f"{path} was cut")
        max_stall, remaining_length = max(max_stall, time.monotonic() - start_time), remaining_length - len(data)
    connection.close()
    return status, max_stall


@pytest.mark.bug("H54")
def test_no_refusal_after_cache_loss():
    files = {f"/pool/{index}.deb": create_content(index, PACKAGE_SIZE) for index in range(200)}

    async def run_load(cluster):
        return await asyncio.gather(*(download_file(cluster, index, path) for index, path in enumerate(files)))

    # With one worker, one download of each package suffices. Otherwise each worker must have served it.
    with Cluster(
        origin_settings=[f"admission.uplink_megabits_per_second={CAP_MEGABITS}", "workers=1"],
        edge_settings=["cache.memory_size=64MiB"],
    ) as cluster:
        edge = cluster.edges[0]
        cluster.publish_files(files)
        for _ in range(2):
            outcomes = asyncio.run(fetch_paths(cluster, edge, files, files, connection_count=2, depth=1))
            require_condition(outcomes == {"ok": len(files)}, f"the first downloads gave {outcomes}")
        remove_live_directory(Path(edge["data_directory"], "cache"))
        if IS_CONTROL:
            cluster.kill_node(edge)
            cluster.start_node(edge)
            cluster.wait_until_ready(edge)
        # The edge closes its open packs every 5 s.
        time.sleep(6)
        results = asyncio.run(run_load(cluster))
    stalls = [stall for _, stall in results]
    assert max(stalls) < MAX_STALL, (
        f"statuses {dict(collections.Counter(status for status, _ in results))}; "
        f"{sum(stall >= MAX_STALL for stall in stalls)} admitted downloads stalled for over {MAX_STALL} s, "
        f"the longest for {max(stalls):.1f} s"
    )
