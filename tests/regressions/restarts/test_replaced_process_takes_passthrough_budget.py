"""ADM-3: after a restart in place, one client prefix uses the whole passthrough budget, and every other prefix is refused.

Trigger: one client without a CBC suite downloads a file that is larger than `admission.passthrough_burst` (here 64 MiB), and the
origin is restarted meanwhile. Clients of other prefixes then request 100 kB each.
Expected, as in release 0.3.0 and without the restart: they get 200.
Got: 503. The successor charges all bytes of the replaced process as spending, without the limit of a prefix's share.
--control omits the restart. With --flood, the prefix has 12 downloads of 40 MiB instead.
"""

import asyncio
import collections
import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import MIB, Cluster, create_content
from regressions.support.http_client import Connection, create_passthrough_context, start_passthrough_download

IS_FLOOD = "--flood" in ARGUMENTS


async def count_statuses(cluster):
    statuses = collections.Counter()
    for index in range(20):
        connection = await Connection.open(
            cluster, cluster.edges[0], f"127.1.{index}.1", tls_context=create_passthrough_context(cluster)
        )
        statuses[(await connection.get_response("/package"))[0]] += 1
        connection.close()
        await asyncio.sleep(0.5)
    return dict(statuses)


@pytest.mark.bug("H67")
def test_replaced_process_takes_passthrough_budget():
    CONTENT = create_content(1, MIB) * (40 if IS_FLOOD else 400)

    with Cluster(
        origin_settings=["admission.passthrough_burst=64MiB", "admission.passthrough_base_rate=1MiB"]
    ) as cluster:
        cluster.publish_files({"image": CONTENT, "package": create_content(2, 100_000)})
        downloads = [start_passthrough_download(cluster, "/image", CONTENT) for _ in range(12 if IS_FLOOD else 1)]
        require_condition(downloads[0].status == 200, "the download was refused")
        if not IS_CONTROL:
            result = cluster.restart_node(cluster.origins[0])
            require_condition(result.returncode == 0, result.output)
        for download in downloads:
            download.bytes_per_second = 15_000_000
        time.sleep(8)
        statuses = asyncio.run(count_statuses(cluster))
    assert set(statuses) == {200}, f"20 other prefixes got {statuses}"
