"""Origins that are all short of CPU time keep their leader, and refuse no request while one restarts in place.

Trigger: each of five origins stops for up to 0.3 s at a time, independently of the others, during publishes and requests.
Two followers then restart in place.
Bug: the leader changes about once a second, and requests get 503 when an election outlasts their read barrier.
--control stops no origin.
"""

import contextlib
import os
import random
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.consensus import ConsensusCluster
from regressions.support.http_client import BackgroundLoad

MAX_STOPPED_SECONDS, MAX_RUNNING_SECONDS = 0.3, 0.4
ADAPTATION_SECONDS, OBSERVATION_SECONDS = 10, 20
# A change of the election timeout restarts the leader's Raft, and a busy machine adds longer stops.
MAX_ELECTION_COUNT = 8


def signal_processes(pids, signal_number):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal_number)


def starve_until_ended(cluster, origin, has_ended):
    while not IS_CONTROL and not has_ended.wait(random.uniform(0, MAX_RUNNING_SECONDS)):
        pids = cluster.list_pids(origin)
        signal_processes(pids, signal.SIGSTOP)
        time.sleep(random.uniform(0, MAX_STOPPED_SECONDS))
        signal_processes(pids, signal.SIGCONT)


def publish_until_ended(cluster, has_ended):
    while not has_ended.is_set():
        cluster.start_publish({"hello.txt": b"hello\n", "index": random.randbytes(8)}).communicate()


def get_term(cluster):
    return max(cluster.sum_metrics(origin, "consensus_term") for origin in cluster.origins)


@pytest.mark.bug("H402")
def test_starved_origins_change_leaders():
    has_ended = threading.Event()
    with ConsensusCluster(5, 1, ["workers=1"], ["relay.workers=1"]) as cluster, ThreadPoolExecutor(6) as executor:
        try:
            tasks = [executor.submit(starve_until_ended, cluster, origin, has_ended) for origin in cluster.origins]
            tasks.append(executor.submit(publish_until_ended, cluster, has_ended))
            load = BackgroundLoad(cluster, cluster.edges, {"/hello.txt": b"hello\n"}, interval=0.05, range_fraction=0)
            time.sleep(ADAPTATION_SECONDS)
            first_term = get_term(cluster)
            time.sleep(OBSERVATION_SECONDS)
            election_count = get_term(cluster) - first_term
            leader = cluster.find_leader(30)
            followers = [origin for origin in cluster.origins if origin is not leader]
            results = [cluster.restart_node(origin) for origin in followers[:2]]
            outcomes, _ = load.stop_load()
            print(f"{election_count} elections; {outcomes}")
        finally:
            has_ended.set()
        for task in tasks:
            task.result()
    require_condition(first_term > 0, "the origins report their term")
    assert election_count <= MAX_ELECTION_COUNT
    assert [result.output for result in results if result.returncode] == []
    assert not [outcome for outcome in outcomes if "503" in outcome], outcomes
