"""PUB-11, PUB-18: `--delete-after` keeps omitted paths for its duration although one machine of three has a wrong clock.

Trigger: the publisher runs on the machine of one origin, whose clock is 2 h behind, and uploads to it. It publishes with
`--delete-after 1h`. The clocks of the other two origins are right.
Expected: the omitted path is still served 10 s later. --control gives that machine the right time. Needs cc.
"""

import time

import pytest

from regressions.support.case import IS_CONTROL, log_line
from regressions.support.clocks import AdjustableClock
from regressions.support.consensus import ConsensusCluster


@pytest.mark.bug("L34")
def test_one_slow_clock_expires_kept_paths():
    with ConsensusCluster(3, 1) as cluster:
        # The credentials are only seconds old, so the time of the other two origins advances instead.
        clock = AdjustableClock(cluster, [])
        clock.set_offset(0 if IS_CONTROL else 2 * 3600)
        publisher_environment, cluster.environment = cluster.environment, clock.environment
        for origin in cluster.origins[1:]:
            cluster.kill_node(origin)
            cluster.start_node(origin)
            cluster.wait_until_ready(origin)
        cluster.environment, cluster.admin_config = (
            publisher_environment,
            cluster.create_admin_config(cluster.origins[:1]),
        )
        for _ in range(20):
            if cluster.find_leader() is cluster.origins[0]:
                cluster.restart_node(cluster.origins[0])

        cluster.publish_files({"kept": b"1", "omitted": b"2"}, "--prefix", "/a")
        log_line(cluster.publish_files({"kept": b"1"}, "--prefix", "/a", "--delete-after", "1h").output)
        time.sleep(10)
        status = cluster.fetch_path("/a/omitted")[0]
        assert status == 200, f"a path that was kept for 1 h answers {status} after 10 s"
