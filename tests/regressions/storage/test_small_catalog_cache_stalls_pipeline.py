"""Pipelined requests get no answer if their pages together exceed `consensus.catalog_cache_size`.

Trigger: a cache of 64 KiB, and pipelines of 32 requests for random paths whose blobs the origin must look up.
Got: the origin read the same pages until the client left. The pages of later requests evicted those of the first
during its blob's lookup.
--control sends one request at a time.
"""

import asyncio
import random

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.consensus import ConsensusCluster
from regressions.support.http_client import fetch_paths
from regressions.support.waiting import wait_until

PATH_COUNT, REQUEST_COUNT = 10_000, 256


@pytest.mark.bug("H560")
def test_small_catalog_cache_stalls_pipeline():
    files = {f"/{index % 50}/{index}-{'x' * 80}": str(index % 1000).encode() for index in range(PATH_COUNT)}
    paths = random.Random(0).sample(list(files), REQUEST_COUNT)
    with ConsensusCluster(origin_settings=["workers=1", "consensus.catalog_cache_size=64KiB"]) as cluster:
        origin, edge = cluster.origins[0], cluster.edges[0]
        cluster.publish_files(files)
        wait_until(lambda: cluster.sum_metrics(origin, "consensus_page_store_bytes") > 500_000, 60)
        cluster.restart_origins()
        outcomes = asyncio.run(fetch_paths(cluster, edge, files, paths, depth=1 if IS_CONTROL else 32, timeout=30))
        has_read_pages = wait_until(lambda: cluster.sum_metrics(origin, "consensus_page_reads") > REQUEST_COUNT / 4, 30)
    require_condition(has_read_pages, "the requests found their pages in memory")
    assert outcomes == {"ok": REQUEST_COUNT}
