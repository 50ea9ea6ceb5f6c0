"""AVL-2, AVL-10, REP-12: while all disks are slow, a full origin cuts its responses for the files that it lacks.

Trigger: each read takes 200 ms on all three origins, and 16 clients request cold files. The first origin's disk has room
for half of them. The edge uses only that origin, or with --all-origins all three.
Expected: each response completes or gets 503, as for the files that this origin has. Got: resets.
--control gives the first origin room for all files, with the same slow disks.
"""

import collections
import contextlib
import http.client
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, log_line, require_condition
from regressions.support.cluster import MIB, create_content
from regressions.support.consensus import ConsensusCluster
from regressions.support.disks import get_blob_path
from regressions.support.http_client import open_connection
from regressions.support.slow_origins import delay_reads, evict_from_page_cache, install_slow_disk
from regressions.support.waiting import wait_until

FILES = {f"/{index}": create_content(index, MIB) for index in range(64)}


def fetch_outcome(cluster, path):
    stage = "before the head"
    with contextlib.closing(open_connection(cluster, 120)) as connection:
        try:
            connection.request("GET", path)
            response = connection.getresponse()
            stage = f"after status {response.status}"
            return "ok" if response.read() == FILES[path] else f"status {response.status}"
        except (OSError, http.client.HTTPException):
            return f"cut {stage}"


@pytest.mark.bug("H612", xfail=True)
def test_full_origin_cuts_responses_if_all_disks_are_slow():
    with ConsensusCluster(3, origin_settings=["concentrate_load=true"]) as cluster, contextlib.ExitStack() as faults:
        origin, *peers = cluster.origins
        for node in cluster.origins:
            install_slow_disk(cluster, node, (48 if node is origin and not IS_CONTROL else 128) * MIB)
        if "--all-origins" not in ARGUMENTS:
            cluster.attach_edge(cluster.edges[0], [origin])
        cluster.publish_files(FILES)
        is_replicated = wait_until(lambda: not any(cluster.sum_metrics(node, "missing_blobs") for node in peers), 30)
        require_condition(is_replicated, "a peer lacks blobs")
        is_local = [get_blob_path(origin, content).exists() for content in FILES.values()]
        for node in cluster.origins:
            evict_from_page_cache(Path(node["data_directory"], "blobs"))
            faults.enter_context(delay_reads(cluster, node, 200))
        with ThreadPoolExecutor(16) as executor:
            outcomes = list(executor.map(lambda path: fetch_outcome(cluster, path), FILES))
    counts = dict(collections.Counter(zip(outcomes, is_local, strict=True)))
    log_line(counts)
    assert set(outcomes) <= {"ok", "status 503"}, f"by outcome and presence on the first origin: {counts}"
