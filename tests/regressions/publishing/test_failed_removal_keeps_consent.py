"""REP-7: after a failed `origins remove --accept-data-loss`, a later plain removal drops a file's only holder.

Trigger: the removal with the option fails during a partition of three origins, which then ends. Later the origin is paused
while it has the last intact copy of a file, and is removed without the option.
Expected: that removal fails. Got: it exits 0.

--control omits the first removal.
"""

import os
import signal
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import create_content
from regressions.support.consensus import ConsensusCluster
from regressions.support.disks import get_blob_path
from regressions.support.waiting import wait_until


@pytest.mark.bug("L40")
def test_failed_removal_keeps_consent():
    with ConsensusCluster(3, 1, origin_settings=["workers=1"]) as cluster:
        content, (*running, holder) = create_content("file", 100_000), cluster.origins
        proxies = cluster.route_through_proxies()
        cluster.restart_origins()
        cluster.publish_files({"file": content})
        paths = [get_blob_path(origin, content) for origin in cluster.origins]
        require_condition(wait_until(lambda: all(path.exists() for path in paths), 60), "an origin lacks the file")

        for proxy in proxies.values():
            proxy.is_sending.clear()
        time.sleep(2)
        for origin in [] if IS_CONTROL else running:
            config = cluster.create_admin_config([origin])
            result = cluster.run_command("origins remove --accept-data-loss", holder["name"], config=config)
            require_condition(result.returncode == 1, f"the removal without a quorum exited {result.returncode}")
        for proxy in proxies.values():
            proxy.is_sending.set()
        for origin in cluster.origins:
            cluster.wait_until_ready(origin)

        cluster.signal_node(holder, signal.SIGSTOP)
        require_condition(wait_until(lambda: cluster.find_leader() in running, 60), "no leader")
        for path in paths[:-1]:
            os.truncate(path, 0)
        for _ in range(5):
            result = cluster.run_command("origins remove", holder["name"])
            is_refused = "--accept-data-loss" in result.output
            # Any other failure is due to an election.
            if is_refused or result.returncode == 0:
                break
    assert is_refused, f"origins remove exited {result.returncode}: {result.output}"
