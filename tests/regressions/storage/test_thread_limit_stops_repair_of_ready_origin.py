"""SEC-10, PUB-20, AVL-7: a panic leaves an origin ready, but unable to fetch a blob.

Trigger: one of three origins cannot create a thread (RLIMIT_NPROC, as systemd's TasksMax) during one publish.
Expected: once the limit is lifted, the origin fetches the file (or has exited, and does so after its restart).
Got: it stays ready but never fetches the file: it is "catching up", or answers 503, until it is restarted.
"""

import collections
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from regressions.support.case import IS_CONTROL, log_line
from regressions.support.cluster import create_content
from regressions.support.fault_cluster import FaultCluster

RECOVERY_SECONDS = 60


@pytest.mark.bug("H24")
def test_thread_limit_stops_repair_of_ready_origin():
    with FaultCluster(origin_count=3, is_unprivileged=True) as cluster:
        origin, content = cluster.origins[2], create_content("package", 5000)
        cluster.publish_files({"/earlier": b"earlier"})
        with cluster.lower_soft_limit([] if IS_CONTROL else [origin], "nproc", 1):
            cluster.publish_files({"/package": content})
            time.sleep(1)
        if origin["process"].poll() is not None:
            cluster.start_node(origin)
        cluster.wait_until_ready(origin)
        time.sleep(RECOVERY_SECONDS)
        with ThreadPoolExecutor(30) as pool:
            outcomes = collections.Counter(
                (status, body == content) for status, body in pool.map(cluster.fetch_path, ["/package"] * 90)
            )
        problems = cluster.run_command("status").output.split("\n\nLatest")[0]
        has_recovered = outcomes.keys() == {(200, True)} and "is catching up" not in problems
        log_line("(status, has the expected body):", dict(outcomes))
        log_line("panics:", cluster.list_panics(origin)[:1])
        log_line(problems)
        readiness = cluster.get_readiness(origin)
    assert has_recovered, (
        "every origin serves the file"
        if has_recovered
        else f"{origin['name']} is {readiness!r}, but still lacks /package {RECOVERY_SECONDS} s after the thread limit was lifted"
    )
