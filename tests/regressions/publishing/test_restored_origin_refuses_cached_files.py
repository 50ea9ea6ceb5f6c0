"""ADM-2: after a restore, files that the edge has cached count as new until they are served once, and get 503 while new files queue.

Trigger: clients request new files at four times the uplink cap. --control omits the restore.
"""

import asyncio
import time

import pytest

from regressions.publishing.test_cached_files_count_as_new import fetch_status
from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, DeployedCluster, create_content
from regressions.support.commands import restore_site, run_checked


async def request_during_flood(cluster, cached_paths, new_paths):
    """Returns the statuses of `cached_paths`."""
    flood = asyncio.gather(
        *(fetch_status(cluster, path, "", index / 12, f"127.1.{index}.1") for index, path in enumerate(new_paths))
    )
    statuses = await asyncio.gather(
        *(
            fetch_status(cluster, path, "", 3 + 0.4 * index, f"127.2.{index}.1")
            for index, path in enumerate(cached_paths)
        )
    )
    await flood
    return statuses


@pytest.mark.bug("H72", xfail=True, strict=False)
def test_restored_origin_refuses_cached_files():
    cached_files = {f"/cached/{index}": create_content(-1 - index, 5_000_000) for index in range(12)}
    new_files = {f"/new/{index}": create_content(index, 4 * MIB) for index in range(100)}
    settings = ["admission.uplink_megabits_per_second=100", "workers=1"]
    with DeployedCluster(origin_settings=settings, edge_settings=["cache.memory_size=512MiB"]) as cluster:
        cluster.publish_files(cached_files)
        for path in cached_files:
            require_condition(asyncio.run(fetch_status(cluster, path)) == 200, f"{path} was refused")
        if not IS_CONTROL:
            run_checked(cluster, "backup", cluster.directory / "backup")
            restore_site(cluster, cluster.directory / "backup")
        cluster.publish_files(new_files)
        time.sleep(2)
        assert asyncio.run(request_during_flood(cluster, cached_files, new_files)) == [200] * len(cached_files)
