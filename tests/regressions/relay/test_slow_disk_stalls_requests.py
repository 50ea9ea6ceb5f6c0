"""H243: requests for uncached files wait for an origin's slow or hanging disk, and block its relay thread.

Trigger: the first of three origins has 300 open connections. Its disk then hangs, or takes 200 ms for each read, and each
connection requests another file that is not in the page cache: more than the disk's queue holds.
Expected: all are served while the fault lasts, with content from the other origins. Got: they waited for the disk.
--control causes no fault.
"""

import asyncio
import collections
import contextlib
from pathlib import Path

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import KIB, MIB, Cluster, create_content
from regressions.support.http_client import CONNECTION_ERRORS, Connection, classify_response
from regressions.support.slow_origins import FAULTS, evict_from_page_cache, install_slow_disk
from regressions.support.waiting import wait_until

# Packed blobs, files that a worker tags, and files that the bulk threads tag.
SIZES = [20 * KIB] * 280 + [MIB] * 14 + [6 * MIB] * 6
# Pauses of a busy machine must not close the connections.
EDGE_SETTINGS = ["relay.workers=1", "relay.silence_timeout=9s", "relay.failover_timeout=5s"]
ORIGIN_SETTINGS = ["concentrate_load=true", "workers=2", "http.request_timeout=2m"]


async def fetch_file(connection, path, content):
    try:
        return classify_response(await asyncio.wait_for(connection.get_response(path), 60), content)
    except CONNECTION_ERRORS as error:
        return type(error).__name__


async def fetch_during_fault(cluster, origin, files, fault):
    connections = [await Connection.open(cluster, cluster.edges[0]) for _ in files]
    connection_count = cluster.sum_metrics(origin, "origin_open_connections")
    require_condition(connection_count >= len(files) / 4, f"the first origin has only {connection_count} connections")
    evict_from_page_cache(Path(origin["data_directory"]) / "blobs")
    with fault:
        fetches = (fetch_file(connection, *file) for connection, file in zip(connections, files.items(), strict=True))
        return collections.Counter(await asyncio.gather(*fetches))


@pytest.mark.bug("H243", "--hanging-disk")
@pytest.mark.bug("H243", "--slow-disk")
def test_slow_disk_stalls_requests():
    [fault_name] = [name for name in FAULTS if f"--{name}" in ARGUMENTS]
    # The large files come first, because the first connections are the likeliest to reach the first origin.
    files = {f"/{index}": create_content(index, size) for index, size in enumerate(reversed(SIZES))}
    with Cluster(origin_count=3, origin_settings=ORIGIN_SETTINGS, edge_settings=EDGE_SETTINGS) as cluster:
        origin = cluster.origins[0]
        install_slow_disk(cluster, origin)
        cluster.publish_files(files)
        is_complete = wait_until(
            lambda: not any(cluster.sum_metrics(node, "missing_blobs") for node in cluster.origins), 60
        )
        require_condition(is_complete, "an origin lacks blobs")
        fault = contextlib.nullcontext() if IS_CONTROL else FAULTS[fault_name](cluster, origin)
        outcomes = asyncio.run(fetch_during_fault(cluster, origin, files, fault))
        diverted_count = cluster.sum_metrics(origin, "diverted_reads")
    assert outcomes == {"ok": len(files)}, f"outcomes: {outcomes}"
    assert IS_CONTROL or diverted_count > 0, "no read was diverted"
