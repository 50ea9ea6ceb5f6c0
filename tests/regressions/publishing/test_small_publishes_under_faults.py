"""P3, PUB-1: the exit code of a small publish tells its outcome, whatever happens to the leader meanwhile.

Trigger: six jobs publish two files and a new marker each, and three of them also one shared file, so that they claim it.
The leader or a majority is killed or paused, links hold requests back and deliver them later, and at the end one disk is erased.
Expected: a confirmed version is served at once and survives. No marker appears after exit 1 or 3, and no publish is partial.
"""

import collections
import itertools
import json
import random
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from regressions.support.case import log_line, require_condition
from regressions.support.cluster import write_files
from regressions.support.consensus import ConsensusCluster, set_link

FAULTS = ["kill", "pause", "isolate", "stall-requests", "stall-replies", "pause-majority", "kill-majority"]


def run_fault(cluster, proxies, fault):
    leader = cluster.find_leader(60)
    require_condition(leader, "no origin leads")
    followers = [origin for origin in cluster.origins if origin is not leader]
    inbound_proxies = [proxies[origin["name"], leader["name"]] for origin in followers]
    paused = {"pause": [leader], "pause-majority": followers[1:]}.get(fault, [])
    killed = {"kill": [leader], "kill-majority": [*followers[2:], leader]}.get(fault, [])
    for origin in killed:
        cluster.signal_node(origin, signal.SIGKILL)
    for origin in paused:
        cluster.signal_node(origin, signal.SIGSTOP)
    for origin, proxy in zip(followers, inbound_proxies, strict=True):
        if fault == "isolate":
            set_link(proxies, leader, origin, is_up=False)
        elif fault.startswith("stall"):
            (proxy.is_sending if fault == "stall-requests" else proxy.is_receiving).clear()
    time.sleep(random.uniform(2, 4.5))
    for origin in paused:
        cluster.signal_node(origin, signal.SIGCONT)
    for origin in killed:
        cluster.start_node(origin)
    for origin in followers:
        set_link(proxies, leader, origin, is_up=True)
    for origin in cluster.origins:
        cluster.wait_until_ready(origin)
    time.sleep(2)


@pytest.mark.parametrize("region_count", [0, 2])
def test_small_publishes_under_faults(region_count):
    stop_event, results, stale_responses = threading.Event(), {}, []

    def run_job(job_index):
        # A job with one origin cannot fail over, so it gives up while the outcome is open.
        config = cluster.create_admin_config([cluster.origins[job_index % 5]]) if job_index % 2 else None
        for version in itertools.count(1):
            if stop_event.is_set():
                return
            source, content = cluster.directory / f"source-{job_index}-{version}", f"{job_index} {version}".encode()
            names = [f"{job_index}/first", f"{job_index}/second", f"{job_index}/marker-{version}"]
            write_files(source, dict.fromkeys(names + ["shared"] * (job_index < 3), content))
            options = ["--prefix", "/pypi", "--json", "--timeout", "1s"]
            result = results[job_index, version] = cluster.run_command("publish", source, *options, config=config)
            if result.returncode == 0:
                status, body, _ = cluster.fetch_path(f"/pypi/{job_index}/second", timeout=2)
                if status not in (0, 503) and body != content:
                    stale_responses.append((content, status, body))

    arguments = ["--origin-regions", str(region_count)] if region_count else []
    with ConsensusCluster(5, 1, ["workers=1"], ["relay.workers=1"], dev_arguments=arguments) as cluster:
        proxies = cluster.route_through_proxies()
        cluster.restart_origins()
        with ThreadPoolExecutor(6) as executor:
            jobs = [executor.submit(run_job, index) for index in range(6)]
            try:
                for fault in FAULTS * 2:
                    run_fault(cluster, proxies, fault)
            finally:
                stop_event.set()
            for job in jobs:
                job.result()
        cluster.restart_origins(erased_origin=cluster.find_leader(60))

        log_line(f"exit codes: {collections.Counter(result.returncode for result in results.values())}")
        assert not stale_responses
        assert [result.output for result in results.values() if result.returncode not in (0, 1, 3, 4)] == []
        confirmed = {key: json.loads(own.stdout)["generation"] for key, own in results.items() if own.returncode == 0}
        require_condition(confirmed, "no publish was confirmed")
        assert len(set(confirmed.values())) == len(confirmed)
        last_contents = {}
        for (job_index, version), result in sorted(results.items()):
            status, body, _ = cluster.fetch_until_answered(f"/pypi/{job_index}/marker-{version}", 60)
            assert status in {0: [200], 4: [200, 404]}.get(result.returncode, [404]), result.output
            if status == 200:
                assert body == f"{job_index} {version}".encode()
                last_contents[job_index] = body
        for (job_index, content), name in itertools.product(last_contents.items(), ["first", "second"]):
            assert cluster.fetch_until_answered(f"/pypi/{job_index}/{name}", 60)[1] == content
