"""AVL-4, AVL-9, P8: an edge with over 8 cores resets new clients for seconds when two of five origins fall silent.

The first workers link only to the same two origins. A worker cannot hand a client to another one, and an idle worker takes its
silent links for healthy, so one worker after another resets its clients although three origins serve. Two origins fall silent
together when their rack or region is lost. --control uses 4 workers, which link to more origins.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import Cluster, create_content, signal_node
from regressions.support.http_client import fetch_path

WORKER_COUNT = 4 if IS_CONTROL else 32
# An edge keeps the links of its start for a minute.
START_UP_SECONDS = 66
REQUEST_COUNT, REQUEST_INTERVAL = 60, 0.2


def fetch_package(cluster, index):
    time.sleep(index * REQUEST_INTERVAL)
    try:
        return fetch_path(cluster, "/package", timeout=10)[0]
    except OSError as error:
        return type(error).__name__


@pytest.mark.bug("H624", xfail=True)
def test_large_edge_resets_clients_of_silent_origins():
    edge_settings = [f"relay.workers={WORKER_COUNT}"]
    with Cluster(origin_count=5, origin_settings=["concentrate_load=true"], edge_settings=edge_settings) as cluster:
        cluster.publish_files({"package": create_content("package", 100_000)})
        time.sleep(START_UP_SECONDS)
        require_condition(fetch_package(cluster, 0) == 200, "the edge serves the package")
        for origin in cluster.origins[:2]:
            signal_node(cluster, origin, signal.SIGSTOP)
        with ThreadPoolExecutor(REQUEST_COUNT) as pool:
            outcomes = list(pool.map(lambda index: fetch_package(cluster, index), range(REQUEST_COUNT)))
        for origin in cluster.origins[:2]:
            signal_node(cluster, origin, signal.SIGCONT)
        # A 503 belongs to the election of a leader.
        failure_times = [
            index * REQUEST_INTERVAL for index, outcome in enumerate(outcomes) if outcome not in (200, 503)
        ]
        summary = f"{len(failure_times)} of {REQUEST_COUNT} failed, until {max(failure_times, default=0):.1f} s: {set(outcomes)}"
        print(summary)
        assert not failure_times, summary
