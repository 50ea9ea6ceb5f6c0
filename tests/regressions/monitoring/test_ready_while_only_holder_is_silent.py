"""REP-7: `/ready` answers 200 while a confirmed file has one copy, if its holder is briefly silent. The next disk then loses it.

Trigger: a file is confirmed on origin-0 and origin-1 while origin-2 is down. All crash; origin-1 returns with an empty disk.
While the file is being copied (100 Mbit/s on loopback), origin-0 pauses.
Expected: origin-1 and origin-2 stay at 503 until the file is on a majority.
Got: both answer 200 within seconds, because a holder that sends no report counts as lacking the file. An operator who relies
on that and replaces origin-0's disk loses the file.

--control omits the pause. Needs root and tc. All settings are defaults.
"""

import contextlib
import os
import shutil
import signal
import subprocess
import time

import pytest

from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.cluster import MIB, Cluster, create_content
from regressions.support.disks import get_blob_path
from regressions.support.http_client import fetch_responses
from regressions.support.waiting import measure_wait_time


@pytest.mark.manual
def test_ready_while_only_holder_is_silent():
    with Cluster(origin_count=3) as cluster:
        origins, content = cluster.origins, create_content("image", 100 * MIB)
        cluster.kill_node(origins[2])
        cluster.publish_files({"image.iso": content})
        for origin in origins:
            cluster.kill_node(origin)
        shutil.rmtree(origins[1]["data_directory"])
        subprocess.run(
            ["tc", "qdisc", "add", "dev", "lo", "root", "tbf", "rate", "100mbit", "burst", "256kb", "latency", "20ms"],
            check=True,
        )
        for origin in origins:
            cluster.start_node(origin)

        def is_ready(origin):
            with contextlib.suppress(OSError):
                return cluster.get_endpoint(origin, "/ready") is not None
            return False

        def list_holders():
            return [origin["name"] for origin in origins if get_blob_path(origin, content).exists()]

        require_condition(
            measure_wait_time(lambda: cluster.run_command("history").returncode == 0, 30, interval=0.02) is not None,
            "the cluster recovers",
        )
        time.sleep(1)
        log_line("recovered; ready:", list(map(is_ready, origins)), "holders:", list_holders())
        IS_CONTROL or os.kill(cluster.list_pids(origins[0])[0], signal.SIGSTOP)
        duration = measure_wait_time(lambda: all(map(is_ready, origins[1:])), 90, interval=0.02)
        if duration is None:
            assert not IS_CONTROL, "origin-1 and origin-2 are not ready"
            return
        holders = list_holders()
        log_line(f"origin-1 and origin-2 are ready after {duration:.1f} s; holders: {holders}")
        subprocess.run(["tc", "qdisc", "del", "dev", "lo", "root"], check=True)
        cluster.kill_node(origins[0])
        shutil.rmtree(origins[0]["data_directory"])
        cluster.start_node(origins[0])
        cluster.wait_until_ready(origins[0])
        status, _body = fetch_responses(cluster, ["/image.iso"])[0]
        assert len(holders) >= 2, (
            f"at /ready 200 the file was on {holders}; after the replacement of origin-0's disk it answers {status}"
        )
