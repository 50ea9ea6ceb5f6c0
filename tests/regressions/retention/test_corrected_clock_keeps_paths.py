"""PUB-11, PUB-18: after a sole origin's clock is corrected, new commits get the wrong time, and keep it for good.

Trigger: the origin starts with a clock that is 20 days ahead, which is then stepped to the right time. It restarts, and a
publish has `--delete-after 3s`.
Expected: the path expires within 24 h. Release 0.3.0 passes. --control starts with the right time.
Needs cc.
"""

import json
import shutil
import time

import pytest

from regressions.support.case import IS_CONTROL, log_line
from regressions.support.clocks import AdjustableClock
from regressions.support.consensus import ConsensusCluster


@pytest.mark.bug("B34")
def test_corrected_clock_keeps_paths():
    with ConsensusCluster(1, 1) as cluster:
        origin, clock = cluster.origins[0], AdjustableClock(cluster, [])
        clock.set_offset(0 if IS_CONTROL else 20 * 86_400)
        environment, cluster.environment = cluster.environment, clock.environment
        # The origin's first start must have the wrong clock.
        cluster.stop_node(origin)
        shutil.rmtree(origin["data_directory"])
        cluster.start_node(origin)
        cluster.environment = environment
        time.sleep(3)
        clock.set_offset(0)
        time.sleep(1)
        cluster.stop_node(origin)
        cluster.start_node(origin)
        time.sleep(2)
        log_line(cluster.run_command("bootstrap", "--first", "--replace-site").output)
        cluster.wait_until_ready(origin)
        cluster.publish_files({"kept": b"1", "omitted": b"2"}, "--prefix", "/a")
        cluster.publish_files({"kept": b"1"}, "--prefix", "/a", "--delete-after", "3s")
        lead = (
            json.loads(cluster.run_command("history", "--json").stdout)["generations"][-1]["published_at"] - time.time()
        )
        assert lead < 86_400, (
            f"the commit is dated {lead / 86_400:.1f} days ahead: {cluster.run_command('ls', '/a').output!r}"
        )
