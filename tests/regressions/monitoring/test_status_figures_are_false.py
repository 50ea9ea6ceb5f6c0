"""OPS-4: `status --json` gives false figures around an outage and a restart.

Trigger: under steady load, two of three origins die in the middle of a minute, and return after its end. All then restart
in place. Finally all die, and one starts.
Expected: that minute's `history` has the bytes and responses that the client received; the outage is not reported after
its end; the last minute's figures survive the restarts; the running edge is not called down.
Got: each of them is false.
--control kills and restarts nothing.
"""

import threading
import time

import pytest

from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.cluster import KIB, create_content
from regressions.support.commands import get_cluster_status
from regressions.support.fault_cluster import FaultCluster
from regressions.support.waiting import wait_until

TOLERANCE = 0.3


@pytest.mark.bug("B10")
def test_status_figures_are_false():
    CONTENT = create_content("package", 256 * KIB)
    download_times, problems = [], []

    def download_forever(cluster):
        while True:
            if cluster.fetch_path("/package", timeout=2) == (200, CONTENT):
                download_times.append(time.time())
            time.sleep(0.05)

    def compare_figures(label, start_time, byte_count, response_count):
        """Compares the counts with the downloads in the minute from `start_time`."""
        expected = sum(start_time <= download_time < start_time + 60 for download_time in download_times)
        for unit, reported in (("bytes", byte_count / len(CONTENT)), ("responses", response_count)):
            message = f"{label} has the {unit} of {reported:.0f} downloads, and there were {expected}"
            log_line(message)
            if abs(reported - expected) > TOLERANCE * expected:
                problems.append(message)

    with FaultCluster(origin_count=3, edge_count=1) as cluster:
        cluster.publish_files({"/package": CONTENT})
        victims = [] if IS_CONTROL else cluster.origins[:2]
        time.sleep(3)
        wait_until(lambda: time.time() % 60 < 25, 60, interval=0.2)
        minute_start = time.time() // 60 * 60
        threading.Thread(target=download_forever, args=[cluster], daemon=True).start()
        time.sleep(20)
        for origin in victims:
            cluster.kill_node(origin)
        time.sleep(minute_start + 62 - time.time())
        for origin in victims:
            cluster.start_node(origin)
        for origin in cluster.origins:
            cluster.wait_until_ready(origin)

        time.sleep(20)
        status = get_cluster_status(cluster)
        point = next(point for point in status["history"] if point["unix_time"] == minute_start)
        # Responses include those with status 503.
        served_rate = point["responses_per_second"] - point["refusals_per_second"]
        compare_figures("history", minute_start, 60 * point["delivered_bytes_per_second"], 60 * served_rate)
        if status["severity"] not in ("ok", "warning"):
            problems.append(
                f"20 s after the outage, the problems are {[problem['kind'] for problem in status['problems']]}"
            )

        for origin in [] if IS_CONTROL else cluster.origins:
            result = cluster.restart_node(origin)
            require_condition(result.returncode == 0, result.output)
        start_time, status = time.time() - 60, get_cluster_status(cluster)
        served_count = status["recent_requests"]["requests"] - status["recent_requests"]["refused_requests"]
        compare_figures("the last minute", start_time, 60 * status["delivered_bytes_per_second"], served_count)

        if not IS_CONTROL:
            for origin in cluster.origins:
                cluster.kill_node(origin)
            cluster.start_node(cluster.origins[0])
            require_condition(
                wait_until(lambda: get_cluster_status(cluster)["edges"], 20, interval=0.2), "the origin does not answer"
            )
        if get_cluster_status(cluster)["edges"][0]["state"] == "down":
            problems.append("the running edge is down")
    assert not problems, "; ".join(problems) or "the figures are true"
