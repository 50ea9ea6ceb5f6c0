"""AVL-5, AVL-6, ADM-2: an origin spends its whole uplink cap on optional outage reserves, and resets new clients meanwhile.

Trigger: no fault. With a cap of 10 Mbit/s, 80 downloads of a cached image start, at 10 Mbit/s each. Their tags need a
seventh of the cap. Other networks request a small cached file meanwhile.
With `--outage`, the reserves are complete, and the origin is then paused for 45 s.
Expected: only spare capacity builds reserves, so the other clients are served.
Got: for over 12 s (`--outage`: for over 6 s after the outage), all are reset for `uplink`.
--control sets `tagging.outage_reserve` to zero, and has no outage. Bursts of required tags still reset a sixth.
"""

import asyncio
import collections
import os
import signal
import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import KIB, MIB, Cluster, signal_node
from regressions.support.http_client import CONNECTION_ERRORS, Connection, get_response

HAS_OUTAGE = "--outage" in ARGUMENTS and not IS_CONTROL
DOWNLOAD_COUNT, BYTES_PER_SECOND = 80, 1_250_000


async def download_image(connection):
    connection.send_request("/image.iso")
    status, _ = await connection.read_head()
    require_condition(status == 200, f"a download got status {status}")
    start_time, received_length = time.monotonic(), 0
    while data := await connection.reader.read(64 * KIB):
        received_length += len(data)
        await asyncio.sleep(start_time + received_length / BYTES_PER_SECOND - time.monotonic())


async def fetch_small_file(cluster, address):
    try:
        connection = await Connection.open(cluster, cluster.edges[0], address)
        status, _, _ = await connection.get_response("/hello.txt")
        connection.close()
        return status
    except CONNECTION_ERRORS as error:
        return type(error).__name__


async def run_clients(cluster):
    downloads = []
    for index in range(DOWNLOAD_COUNT):
        for _ in range(100):
            try:
                connection = await Connection.open(cluster, cluster.edges[0], f"127.1.{index}.1", 128 * KIB)
                downloads.append(asyncio.create_task(download_image(connection)))
                break
            except CONNECTION_ERRORS:
                await asyncio.sleep(0.02)
        await asyncio.sleep(0.01)
    if HAS_OUTAGE:
        await asyncio.sleep(30)
        signal_node(cluster, cluster.origins[0], signal.SIGSTOP)
        await asyncio.sleep(45)
        signal_node(cluster, cluster.origins[0], signal.SIGCONT)
    await asyncio.sleep(2)
    probes = []
    for index in range(40 if HAS_OUTAGE else 100):
        probes.append(asyncio.create_task(fetch_small_file(cluster, f"127.2.{index}.1")))
        await asyncio.sleep(0.1)
    outcomes = await asyncio.wait_for(asyncio.gather(*probes), 30)
    running_count = sum(not download.done() for download in downloads)
    require_condition(running_count >= DOWNLOAD_COUNT * 3 // 4, f"only {running_count} downloads are running")
    for download in downloads:
        download.cancel()
    return outcomes


@pytest.mark.bug("H632", xfail=True)
@pytest.mark.bug("H632", "--outage", xfail=True)
def test_outage_reserves_take_whole_uplink():
    settings = ["tagging.memory_cache_size=512MiB", *(["tagging.outage_reserve=0s"] if IS_CONTROL else [])]
    with Cluster(origin_settings=settings) as cluster:
        origin = cluster.origins[0]
        cluster.publish_files({"image.iso": os.urandom(300 * MIB)})
        # The edge is filled before the cap applies, only to save time.
        for path in ("/image.iso", "/hello.txt"):
            require_condition(get_response(cluster, path)[0] == 200, f"{path} is not served")
        cluster.edit_config(origin, r"uplink_megabits_per_second = \d+", "uplink_megabits_per_second = 10")
        require_condition(cluster.restart_node(origin).returncode == 0, "the origin did not restart")
        time.sleep(4)
        outcomes = asyncio.run(run_clients(cluster))
        metrics = cluster.get_metrics(origin, "refusals_total|origin_sent_bytes_total")
    timeline = "".join("." if outcome == 200 else "x" for outcome in outcomes)
    print(f"outcomes {dict(collections.Counter(outcomes))}, one each 0.1 s: {timeline}; {metrics}")
    assert outcomes.count(200) >= len(outcomes) * 2 // 3
