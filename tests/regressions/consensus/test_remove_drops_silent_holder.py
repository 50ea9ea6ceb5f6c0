"""REP-7: `origins remove` and /ready stop waiting for a file when its only holder is briefly silent.

Trigger: three origins with default settings and slow links between them. origin-2 is down during a publish. All origins
then restart, origin-1 with an empty disk, so origin-0 has the only copy while the others fetch it. `origins remove
origin-0` rightly waits. origin-0 then crashes and is started 0.5 s later (with --pause, it pauses for 8 s).

Expected: the command succeeds, and /ready is 200, only once the file is on the remaining voters.
Got: both succeed while it is silent. After the operator stops origin-0 as told, the confirmed file gets 503.

--control leaves out the crash.
"""

import os
import signal
import subprocess
import time
from pathlib import Path

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, log_line, require_condition
from regressions.support.consensus import ConsensusCluster


@pytest.mark.bug("L4")
def test_remove_drops_silent_holder():
    CONTENT = os.urandom(100 << 20)

    with ConsensusCluster(3, 1) as cluster:
        holder, erased, lagging = cluster.origins

        def list_holders():
            return [
                origin["name"]
                for origin in cluster.origins
                if any(Path(origin["data_directory"], "blobs").glob(f"??/*-{len(CONTENT)}"))
            ]

        def start_removal():
            cluster.children.append(
                subprocess.Popen(
                    [
                        cluster.program,
                        "origins",
                        "remove",
                        "--config",
                        cluster.create_admin_config([erased, lagging]),
                        holder["name"],
                    ],
                    stdout=subprocess.PIPE,
                    stderr=subprocess.STDOUT,
                    text=True,
                )
            )
            return cluster.children[-1]

        cluster.kill_node(lagging)
        log_line(cluster.publish_files({"image": CONTENT}).output)
        proxies = cluster.route_through_proxies()
        for proxy in proxies.values():
            proxy.bytes_per_second = 500_000
        for origin in cluster.origins:
            cluster.kill_node(origin)
        cluster.erase_disk(erased)
        for origin in cluster.origins:
            cluster.start_node(origin)
        require_condition(cluster.find_leader(), "the cluster did not recover")

        removal = start_removal()
        time.sleep(3)
        log_line(
            f"before: removal {removal.poll()}, ready {list(map(cluster.is_ready, (erased, lagging)))}, copies on {list_holders()}"
        )
        require_condition(
            removal.poll() is None and len(list_holders()) == 1, "the removal was not waiting for the only copy"
        )
        if "--pause" not in ARGUMENTS and not IS_CONTROL:
            cluster.kill_node(holder)
            time.sleep(0.5)
            cluster.start_node(holder)
            time.sleep(2)
        elif not IS_CONTROL:
            cluster.signal_node(holder, signal.SIGSTOP)
            time.sleep(8)
            cluster.signal_node(holder, signal.SIGCONT)
        is_ready_early = any(map(cluster.is_ready, (erased, lagging))) and len(list_holders()) == 1
        log_line(f"after: removal {removal.poll()}, ready with one copy {is_ready_early}, copies on {list_holders()}")

        for proxy in proxies.values():
            proxy.bytes_per_second = None
        if removal.wait() != 0:
            (removal := start_removal()).wait()
        log_line(f"origins remove: exit {removal.returncode}: {removal.stdout.read().strip()}")
        time.sleep(15)
        if removal.returncode == 0:
            cluster.stop_node(holder)
        status, body, _ = cluster.fetch_until_answered("/image", 25)
        assert body == CONTENT and not is_ready_early, (
            f"origins remove exited {removal.returncode}; copies on {list_holders()}; GET /image gave {status}; /ready was 200 with one copy: {is_ready_early}"
        )
