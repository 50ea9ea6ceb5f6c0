"""PUB-22, REP-13, OPS-4: with `read_group_lease`, a region's pause of 10 s blocks every publish for 1.1 leases after it has returned.

Trigger: five origins in two regions, with a lease of 5 minutes. The two origins of one region pause for 10 s.
Expected: once all five are ready again, a publish is confirmed, or fails within its timeout.
Got: it prints nothing and has not ended after 60 s, while `status` reports no problem.

--control leaves the lease unset.
"""

import json
import signal
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import start_command
from regressions.support.consensus import ConsensusCluster
from regressions.support.waiting import wait_until

SETTINGS = ["workers=1"] + ([] if IS_CONTROL else ["consensus.read_group_lease=5m"])


@pytest.mark.bug("H28")
def test_returned_region_blocks_publishes_for_lease():
    with ConsensusCluster(5, 1, origin_settings=SETTINGS, dev_arguments=["--origin-regions", "2"]) as cluster:
        paused = min(
            (
                [origin for origin in cluster.origins if origin["region"] == other["region"]]
                for other in cluster.origins
            ),
            key=len,
        )
        require_condition(
            wait_until(lambda: all(cluster.get_metrics(origin, "in_read_group") for origin in paused), 20),
            "no read group formed",
        )
        for signal_number, duration in ((signal.SIGSTOP, 10), (signal.SIGCONT, 3)):
            for origin in paused:
                cluster.signal_node(origin, signal_number)
            time.sleep(duration)
        for origin in cluster.origins:
            cluster.wait_until_ready(origin)
        publish, takedown = (
            cluster.start_publish({"file": b"new"}, "--prefix", "/debian"),
            start_command(cluster, "takedown", "/hello.txt"),
        )
        wait_until(lambda: None not in (publish.poll(), takedown.poll()), 60)
        problems = [
            problem["kind"] for problem in json.loads(cluster.run_command("status", "--json").stdout)["problems"]
        ]
        assert publish.poll() is not None, (
            f"with five ready origins, the exit codes after at most 60 s are {publish.poll()} for publish and "
            f"{takedown.poll()} for takedown; status reports {problems}"
        )
