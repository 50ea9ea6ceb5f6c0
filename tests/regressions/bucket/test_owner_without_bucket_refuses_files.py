"""BKT-3: while one origin cannot reach the bucket, the healthy origins refuse a third of the uncached files.

An origin asks a segment's owner before the bucket. An owner that cannot reach the bucket retries for 30 s instead of
refusing, and the asker turns to the bucket only if that owner sends it no other content for 1.2 s. So with steady requests
for files that the owner has cached, its uncached files get 503 after 6 s. The control has the same fault without that load.
"""

import collections
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from regressions.support.bucket import BucketCluster, S3Server
from regressions.support.bucket_faults import add_origin_proxies
from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.cluster import KIB, create_content
from regressions.support.http_client import fetch_responses
from regressions.support.waiting import wait_until


@pytest.mark.bug("H600")
def test_owner_without_bucket_refuses_files():
    warm = {f"/warm/{index}": create_content(index, 4 * KIB) for index in range(400)}
    cold = {f"/cold/{index}": create_content(("cold", index), 4 * KIB) for index in range(30)}
    with S3Server() as server, BucketCluster(server, edge_count=2) as cluster:
        (isolated, warming, serving), edge = cluster.origins, cluster.edges[0]
        proxies = add_origin_proxies(cluster)
        cluster.publish_files(warm | cold)
        cluster.attach_edge(edge, [serving])
        cluster.attach_edge(cluster.edges[1], [warming])
        statuses = {status for status, _ in fetch_responses(cluster, warm, cluster.edges[1])}
        require_condition(statuses == {200}, f"the first requests got {statuses}")
        proxies[isolated["name"]].faults["*"] = "reset"
        require_condition(
            wait_until(lambda: cluster.sum_metrics(isolated, "origin_bucket_failing"), 30), "the fault has no effect"
        )
        stop_event = threading.Event()

        def request_warm_files():
            for path in [] if IS_CONTROL else warm:
                cluster.fetch_path(path, edge)
                if stop_event.wait(0.03):
                    return

        with ThreadPoolExecutor(1) as executor:
            executor.submit(request_warm_files)
            stop_event.wait(1)
            outcomes = collections.Counter(status for status, _ in fetch_responses(cluster, cold, edge))
            stop_event.set()
        log_line(outcomes)
        assert outcomes == {200: len(cold)}
