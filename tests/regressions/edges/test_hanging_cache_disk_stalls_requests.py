"""H390: requests for cached files wait for an edge's hanging disk, although the origin has the files.

Trigger: no read of the edge's cache disk completes, and each of 400 open connections requests another file that is only
there: more than the disk's queue holds. A few requests would be filled after 3 s.
Expected: each is served within TIMEOUT_SECONDS, by a fill. Got: the client's timeout.
With --slow-disk each read takes 200 ms, so that the queue advances, but too slowly.
--control causes no fault.
"""

import asyncio
import collections
import contextlib
from pathlib import Path

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, log_line
from regressions.support.cluster import KIB, Cluster, create_content
from regressions.support.disks import is_on_disk
from regressions.support.http_client import CONNECTION_ERRORS, Connection, classify_response
from regressions.support.slow_origins import FAULTS, evict_from_page_cache, install_slow_disk
from regressions.support.waiting import wait_until

TIMEOUT_SECONDS, FILE_COUNT = 20, 400
# Pauses of a busy machine must not close the connections.
EDGE_SETTINGS = ["relay.workers=1", "relay.silence_timeout=9s", "relay.failover_timeout=5s"]


async def open_connection(cluster):
    """Repeats a handshake that a busy machine has delayed beyond a timeout."""
    for _ in range(3):
        with contextlib.suppress(*CONNECTION_ERRORS):
            return await Connection.open(cluster, cluster.edges[0])
    return await Connection.open(cluster, cluster.edges[0])


async def fetch_file(connection, path, content):
    try:
        return classify_response(await asyncio.wait_for(connection.get_response(path), TIMEOUT_SECONDS), content)
    except CONNECTION_ERRORS as error:
        return type(error).__name__


async def fetch_during_fault(cluster, files, fault):
    connections = [await open_connection(cluster) for _ in files]
    evict_from_page_cache(Path(cluster.edges[0]["data_directory"]) / "cache")
    with fault:
        fetches = (fetch_file(connection, *file) for connection, file in zip(connections, files.items(), strict=True))
        return collections.Counter(await asyncio.gather(*fetches))


@pytest.mark.bug("H390")
@pytest.mark.bug("H390", "--slow-disk")
def test_hanging_cache_disk_stalls_requests():
    files = {f"/{index}": create_content(index, 200 * KIB) for index in range(FILE_COUNT)}
    with Cluster(origin_settings=["http.request_timeout=2m"], edge_settings=EDGE_SETTINGS) as cluster:
        edge = cluster.edges[0]
        cluster.publish_files(files, "--prefetch")
        log_line("on disk:", wait_until(lambda: is_on_disk(edge, files[f"/{FILE_COUNT - 1}"]), 20, interval=0.5))
        # This restarts the edge, which empties its memory cache.
        install_slow_disk(cluster, edge, directory_name="cache")
        fault_name = "slow-disk" if "--slow-disk" in ARGUMENTS else "hanging-disk"
        fault = contextlib.nullcontext() if IS_CONTROL else FAULTS[fault_name](cluster, edge)
        outcomes = asyncio.run(fetch_during_fault(cluster, files, fault))
    assert outcomes == {"ok": FILE_COUNT}, f"outcomes: {outcomes}"
