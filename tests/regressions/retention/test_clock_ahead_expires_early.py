"""K13 (PUB-11, PUB-18): a sole origin whose clock is ahead for a few seconds expires paths and generations early.

Trigger: `--delete-after 3days` keeps a package, and 20 publishes follow. The origin's clock steps 4 days ahead and, 3 s later, back.
Expected: the package is served, and a rollback to a generation of a few seconds ago works. Got: 404, and "not retained".

--restart starts the origin again while its clock is ahead.
--majority does so with two origins of three, whose clocks stay ahead for 10 s.
--control leaves the clock alone. Needs cc. All settings are defaults.
"""

import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL
from regressions.support.clocks import AdjustableClock
from regressions.support.commands import get_generation, run_logged
from regressions.support.consensus import ConsensusCluster

IS_MAJORITY = "--majority" in ARGUMENTS


@pytest.mark.bug("L21")
@pytest.mark.bug("L21", "--restart")
@pytest.mark.bug("L21", "--majority")
def test_clock_ahead_expires_early():
    with ConsensusCluster(3 if IS_MAJORITY else 1) as cluster:
        adjusted_origins = cluster.origins[:2]
        clock = AdjustableClock(cluster, adjusted_origins)
        cluster.publish_files({"old.deb": b"package", "InRelease": b"first"}, "--prefix", "/debian")
        generation = get_generation(cluster)
        for index in range(20):
            cluster.publish_files({"InRelease": b"%d" % index}, "--prefix", "/debian", "--delete-after", "3days")
        clock.set_offset(0 if IS_CONTROL else 4 * 86400)
        if "--restart" in ARGUMENTS or IS_MAJORITY:
            for origin in adjusted_origins:
                cluster.kill_node(origin)
            environment, cluster.environment = cluster.environment, clock.environment
            for origin in adjusted_origins:
                cluster.start_node(origin)
            cluster.environment = environment
            for origin in adjusted_origins:
                cluster.wait_until_ready(origin)
        time.sleep(10 if IS_MAJORITY else 3)
        clock.set_offset(0)
        status = cluster.fetch_until_answered("/debian/old.deb", 10)[0]
        result = run_logged(cluster, "rollback", generation, "--prefix", "/debian")
    assert status == 200 and result.returncode == 0, (
        f"the kept package gave {status}; rollback to generation {generation} exited {result.returncode}"
    )
