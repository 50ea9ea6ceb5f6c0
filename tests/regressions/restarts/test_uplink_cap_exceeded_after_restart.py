"""ADM-1, ADM-5: an origin exceeds its uplink cap after a restart in place.

Trigger: `splitkey restart` of an origin during a passthrough download, followed by cold downloads.
Expected: both processes together send at most admission.uplink_megabits_per_second (100).
Got: about 142 Mbit/s for as long as the passthrough download lasts, because each process has a whole cap.
The rate is the kernel's `bytes_acked` of the link port (needs `ss`). --control omits the restart.
"""

import asyncio
import itertools
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, Cluster, create_content
from regressions.support.http_client import Connection, create_passthrough_context
from regressions.support.traffic import UplinkMeter

CAP_MEGABITS = 100
MEASUREMENT_SECONDS = 8


async def start_download(cluster, path, tls_context=None):
    connection = await Connection.open(cluster, cluster.edges[0], tls_context=tls_context)
    connection.send_request(path)
    status, _ = await connection.read_head()
    require_condition(status == 200, f"{path} has status {status}")

    async def discard_body():
        while await connection.reader.read(MIB):
            pass

    return asyncio.create_task(discard_body())


async def measure_rates(cluster):
    origin = cluster.origins[0]
    tasks = [await start_download(cluster, "/passthrough.iso", create_passthrough_context(cluster))]
    if not IS_CONTROL:
        result = await asyncio.to_thread(cluster.restart_node, origin)
        require_condition(result.returncode == 0, result.output)
    await asyncio.sleep(3)
    tasks.append(await start_download(cluster, "/cold.iso"))
    meter, samples = UplinkMeter(origin), []
    for _ in range(MEASUREMENT_SECONDS + 1):
        start_time = time.monotonic()
        samples.append((start_time, await asyncio.to_thread(meter.get_sent_bytes), time.monotonic()))
        await asyncio.sleep(1)
    for task in tasks:
        task.cancel()
    # Each interval includes the duration of both samples, so each rate is a lower bound.
    return [
        round((later[1] - earlier[1]) * 8e-6 / (later[2] - earlier[0]))
        for earlier, later in itertools.pairwise(samples)
    ]


@pytest.mark.bug("B4")
def test_uplink_cap_exceeded_after_restart():
    files = {"/passthrough.iso": create_content(1, 250 * MIB), "/cold.iso": create_content(2, 120 * MIB)}

    with Cluster(origin_settings=[f"admission.uplink_megabits_per_second={CAP_MEGABITS}"]) as cluster:
        cluster.publish_files(files)
        rates = asyncio.run(measure_rates(cluster))
    assert max(rates) <= CAP_MEGABITS, (
        f"the origin sent {rates} Mbit/s in consecutive seconds, with a cap of {CAP_MEGABITS}"
    )
