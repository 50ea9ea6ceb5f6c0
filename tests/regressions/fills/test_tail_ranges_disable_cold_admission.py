"""P5, ADM-2 (H4): once the end of a new file has been read, its downloads are queued without limit instead of being refused.

Trigger: one client reads the last 4 KiB of each of 150 new files of 4 MiB, as a reader of a ZIP directory (a wheel, a JAR) does.
Clients then request each file once, at four times the origin's uplink cap (100 Mbit/s).
Expected: the excess gets 503 at once, and no admitted download waits 10 s for a byte (pacman's timeout).
Got: no 503, and long stalls. A blob whose last segment has left the origins counts as sent, so it is judged only by the delay of
refills, while all of its fills are first fills.
--control reads the first 4 KiB instead.
"""

import asyncio
import collections
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import KIB, MIB, Cluster, create_content
from regressions.support.http_client import CONNECTION_ERRORS, Connection

CAP_MEGABITS, FILE_SIZE, MAX_STALL = 100, 4 * MIB + 32 * KIB, 10
REQUEST_RATE = 4 * CAP_MEGABITS * 1e6 / 8 / FILE_SIZE


async def download_file(cluster, index, path):
    """Returns the outcome, and the longest wait for a byte."""
    await asyncio.sleep(index / REQUEST_RATE)
    connection = await Connection.open(cluster, cluster.edges[0], f"127.1.{index}.1")
    connection.send_request(path)
    max_stall = 0
    try:
        status, headers = await connection.read_head()
        remaining_length = int(headers["content-length"])
        while remaining_length:
            start_time = time.monotonic()
            data = await connection.reader.read(MIB)
            max_stall, remaining_length = max(max_stall, time.monotonic() - start_time), remaining_length - len(data)
            if not data:
                return "cut", max_stall
    except CONNECTION_ERRORS:
        return "cut", max_stall
    finally:
        connection.close()
    return status, max_stall


@pytest.mark.bug("H63")
def test_tail_ranges_disable_cold_admission():
    files = {f"/pool/{index}.whl": create_content(index, FILE_SIZE) for index in range(150)}

    async def read_ranges(cluster):
        connection = await Connection.open(cluster, cluster.edges[0])
        for path in files:
            status, _, _ = await connection.get_response(
                path, f"Range: bytes={'0-4095' if IS_CONTROL else '-4096'}\r\n"
            )
            require_condition(status == 206, f"a range of {path} gave {status}")
        connection.close()

    async def run_load(cluster):
        return await asyncio.gather(*(download_file(cluster, index, path) for index, path in enumerate(files)))

    with Cluster(origin_settings=[f"admission.uplink_megabits_per_second={CAP_MEGABITS}", "workers=1"]) as cluster:
        cluster.publish_files(files)
        asyncio.run(read_ranges(cluster))
        time.sleep(3)
        results = asyncio.run(run_load(cluster))
    stalls = [stall for _, stall in results]
    assert max(stalls) < MAX_STALL, (
        f"outcomes {dict(collections.Counter(outcome for outcome, _ in results))}; "
        f"{sum(stall >= MAX_STALL for stall in stalls)} admitted downloads stalled for over {MAX_STALL} s, "
        f"the longest for {max(stalls):.1f} s"
    )
