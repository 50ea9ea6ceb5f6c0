"""ADM-2 (H55): while new files queue for the uplink, requests that the edge's cache can answer get 503.

Trigger: clients request new files at four times the uplink cap (100 Mbit/s). Others repeat requests that were answered a few
seconds earlier. The argument selects the history of those files:
  restore:  the edge had them before the origin was restored from a backup (the default). The origin never sends them again, so
            they count as new for good.
  partial:  only their second halves were ever requested.
Expected: no refusal, because they need no fill. Release 0.3.0 passes `partial`, and refuses fewer after `restore`.
--control omits the restore, or requests whole files.
"""

import asyncio
import collections
import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import MIB, Cluster, create_content
from regressions.support.commands import restore_site, run_checked
from regressions.support.http_client import Connection

IS_PARTIAL = "partial" in ARGUMENTS
HEADERS = "Range: bytes=2500000-\r\n" if IS_PARTIAL and not IS_CONTROL else ""


async def fetch_status(cluster, path, headers="", delay=0, address="127.0.0.1"):
    await asyncio.sleep(delay)
    connection = await Connection.open(cluster, cluster.edges[0], address)
    status, _, _ = await connection.get_response(path, headers)
    connection.close()
    return status


@pytest.mark.bug("H72", "restore")
@pytest.mark.bug("H72", "partial")
def test_cached_files_count_as_new():
    cached_files = {f"/cached/{index}": create_content(-1 - index, 5_000_000) for index in range(12)}
    new_files = {f"/new/{index}": create_content(index, 4 * MIB) for index in range(100)}

    def request_cached_files(cluster):
        for path in cached_files:
            require_condition(asyncio.run(fetch_status(cluster, path, HEADERS)) in (200, 206), f"{path} was refused")

    async def count_statuses(cluster):
        load = asyncio.gather(
            *(fetch_status(cluster, path, "", index / 12, f"127.1.{index}.1") for index, path in enumerate(new_files))
        )
        requests = (
            fetch_status(cluster, path, HEADERS, 3 + 0.4 * index, f"127.2.{index}.1")
            for index, path in enumerate(cached_files)
        )
        statuses = await asyncio.gather(*requests)
        await load
        return dict(collections.Counter(statuses))

    settings = ["admission.uplink_megabits_per_second=100", "workers=1"]
    with Cluster(origin_settings=settings, edge_settings=["cache.memory_size=512MiB"]) as cluster:
        cluster.publish_files(cached_files)
        request_cached_files(cluster)
        if not IS_PARTIAL and not IS_CONTROL:
            run_checked(cluster, "backup", cluster.directory / "backup")
            restore_site(cluster, cluster.directory / "backup")
            request_cached_files(cluster)
        cluster.publish_files(new_files)
        time.sleep(2)
        statuses = asyncio.run(count_statuses(cluster))
    assert 503 not in statuses, f"the cached files got {statuses}"
