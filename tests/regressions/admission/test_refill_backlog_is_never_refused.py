"""P5, ADM-2, ADM-9: after an edge loses its cache, an origin with few edges admits every request, and the downloads stall.

Trigger: the only edge dies and returns with an empty cache. Clients then request 450 files of 2 MiB, each once, at three
times the rate that the origin's uplink cap allows.
Expected: once the edge's fill is 1 s behind, further requests get 503, so no admitted download waits for over 8 s.
Got: no request is refused, and downloads wait for over 10 s, which grows with the overload's duration. An edge has at most
32 MiB in flight from an origin and queues the rest itself, so the delay that the origin sees is at most 32 MiB for each
edge divided by the cap. That is under 1 s here, and with the default cap for up to nine edges.
--control keeps the cache. With `--cap 150`, a slower uplink, four fifths of the requests are refused.
"""

import asyncio
import collections
import os
import shutil
import time

import pytest

from regressions.support.case import IS_CONTROL, get_option, require_condition
from regressions.support.cluster import MIB, Cluster
from regressions.support.http_client import CONNECTION_ERRORS, Connection

FILE_COUNT, FILE_SIZE, REQUESTS_PER_SECOND = 450, 2 * MIB, 70
MAX_STALL_SECONDS = 8


async def download_file(cluster, index):
    """Returns the outcome and the longest wait for body bytes."""
    max_stall, connection = 0, None
    try:
        connection = await Connection.open(cluster, cluster.edges[0], f"127.{1 + index // 250}.{index % 250}.1")
        connection.send_request(f"/{index}.deb")
        status, headers = await connection.read_head()
        remaining_length, progress_time = int(headers["content-length"]), time.monotonic()
        while remaining_length and (data := await connection.reader.read(MIB)):
            remaining_length -= len(data)
            max_stall, progress_time = max(max_stall, time.monotonic() - progress_time), time.monotonic()
        return "cut" if remaining_length else status, max_stall
    except CONNECTION_ERRORS as error:
        return type(error).__name__, max_stall
    finally:
        connection and connection.close()


async def download_all_files(cluster, requests_per_second):
    async def download_after_delay(index):
        await asyncio.sleep(index / requests_per_second)
        return await download_file(cluster, index)

    return await asyncio.wait_for(asyncio.gather(*map(download_after_delay, range(FILE_COUNT))), 120)


async def fill_cache(cluster):
    semaphore = asyncio.Semaphore(3)

    async def download_until_admitted(index):
        async with semaphore:
            for _ in range(20):
                if (await download_file(cluster, index))[0] == 200:
                    return
                await asyncio.sleep(0.2)
            require_condition(False, f"file {index} was not served")

    await asyncio.gather(*map(download_until_admitted, range(FILE_COUNT)))


@pytest.mark.bug("H629", xfail=True)
def test_refill_backlog_is_never_refused():
    uplink_setting = f"admission.uplink_megabits_per_second={get_option('--cap', 400)}"
    with Cluster(origin_settings=[uplink_setting, "tagging.memory_cache_size=64MiB"]) as cluster:
        edge, content = cluster.edges[0], os.urandom(FILE_SIZE - 8)
        for start in range(0, FILE_COUNT, 50):
            cluster.publish_files({f"{index}.deb": b"%08d" % index + content for index in range(start, start + 50)})
        asyncio.run(fill_cache(cluster))
        if not IS_CONTROL:
            cluster.kill_node(edge)
            shutil.rmtree(f"{edge['data_directory']}/cache")
            cluster.start_node(edge)
            cluster.wait_until_ready(edge)
        # A file that was served in the last 2 s is exempt from admission.
        time.sleep(3)
        results = asyncio.run(download_all_files(cluster, REQUESTS_PER_SECOND))
    outcomes = collections.Counter(outcome for outcome, _ in results)
    max_stall = max(stall for _, stall in results)
    print(f"outcomes {dict(outcomes)}; longest stall of an admitted download {max_stall:.1f} s")
    require_condition(outcomes[200] > 0, "no download was admitted")
    assert max_stall < MAX_STALL_SECONDS and not outcomes["cut"]
