"""AVL-1: a restart in place loses no download.

Trigger: 30 Python programs with a `requests.Session`, 150 ms from the edge, pause for 0.5 to 2 s between files. The
edge and then each of three origins restart in place.
Expected: no failure. Got: a draining origin closes a connection after 1 s without a request, because it takes every client
but wget to repeat a request that crosses the close. requests raises ConnectionError instead.

--control leaves out the restarts.
"""

import collections
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import requests

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import Cluster
from regressions.support.tcp_proxies import start_link


@pytest.mark.bug("H77")
def test_restart_fails_python_session():
    with Cluster(origin_count=3) as cluster, ThreadPoolExecutor(30) as executor:
        url = f"https://localhost:{start_link(cluster.edges[0]['port'], one_way_delay=0.075)}/hello.txt"
        stop_event = threading.Event()

        def run_session(pause_seconds):
            outcomes = collections.Counter()
            with requests.Session() as session:
                session.trust_env, session.verify = False, cluster.ca_certificate
                while not stop_event.wait(pause_seconds):
                    try:
                        outcomes[session.get(url, timeout=20).status_code] += 1
                    except requests.RequestException as error:
                        outcomes[str(error)[:100]] += 1
            return outcomes

        results = executor.map(run_session, [0.5 + index / 20 for index in range(30)])
        try:
            for node in cluster.edges + cluster.origins:
                time.sleep(4)
                if not IS_CONTROL:
                    result = cluster.restart_node(node)
                    require_condition(result.returncode == 0, result.output)
        finally:
            stop_event.set()
        outcomes = sum(results, collections.Counter())
    assert set(outcomes) == {200}, f"outcomes: {dict(outcomes)}"
