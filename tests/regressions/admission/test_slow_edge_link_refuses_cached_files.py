"""P5, ADM-2: while an edge fills over a slow link, requests for its cached files get 503, although the origin is idle.

Trigger: no fault. The edge has a link of 100 Mbit/s, and lacks 40 images that have left the origin before. Clients download
them, while other clients request packages that the edge has cached.
Expected: the packages are served. Got: all were refused until the images had arrived.
--control keeps the images in the cache.
"""

import asyncio
import os
import re
import shutil
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, DeployedCluster
from regressions.support.http_client import Connection, fetch_when_available
from regressions.support.tcp_proxies import start_link

IMAGE_COUNT, IMAGE_SIZE, PACKAGE_COUNT, LINK_BYTES_PER_SECOND = 40, 8 * MIB, 10, 12_500_000


def fill_cache(cluster, paths):
    for path in paths:
        require_condition(fetch_when_available(cluster, path)[0] == 200, f"{path} was not served")


def restart_edge_with_slow_link(cluster):
    edge, link_address = cluster.edges[0], cluster.origins[0]["link_address"]
    cluster.kill_node(edge)
    if not IS_CONTROL:
        shutil.rmtree(f"{edge['data_directory']}/cache")
    port = start_link(int(link_address.rsplit(":", 1)[1]), 0.02, LINK_BYTES_PER_SECOND)
    cluster.edit_config(edge, re.escape(f'"{link_address}"'), f'"127.0.0.1:{port}"')
    cluster.edit_config(edge, r"\Z", "\n[control]\ndiscover_origins = false\n")
    cluster.start_node(edge)
    cluster.wait_until_ready(edge)


async def get_status(cluster, path, index, delay):
    await asyncio.sleep(delay)
    connection = await Connection.open(cluster, cluster.edges[0], f"127.1.{index}.1")
    try:
        return (await connection.get_response(path))[0]
    finally:
        connection.close()


async def get_package_statuses(cluster, images, packages):
    # These are cancelled when the event loop ends.
    _downloads = [
        asyncio.create_task(get_status(cluster, path, index, index * 0.03)) for index, path in enumerate(images)
    ]
    requests = (get_status(cluster, path, 100 + index, 4 + index * 0.5) for index, path in enumerate(packages))
    return await asyncio.wait_for(asyncio.gather(*requests), 120)


@pytest.mark.bug("B1440")
def test_slow_edge_link_refuses_cached_files():
    suffix = os.urandom(IMAGE_SIZE - 4)
    images = {f"/{index}.iso": index.to_bytes(4) + suffix for index in range(IMAGE_COUNT)}
    packages = {f"/{index}.deb": os.urandom(MIB) for index in range(PACKAGE_COUNT)}
    with DeployedCluster() as cluster:
        cluster.publish_files(images | packages)
        fill_cache(cluster, images)
        restart_edge_with_slow_link(cluster)
        fill_cache(cluster, packages)
        # A file that was served in the last 2 s is exempt from admission.
        time.sleep(3)
        statuses = asyncio.run(get_package_statuses(cluster, images, packages))
    assert statuses == [200] * PACKAGE_COUNT
