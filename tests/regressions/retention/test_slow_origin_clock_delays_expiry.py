"""PUB-11, PUB-18: one origin's slow clock extends `--delete-after`, although the publisher's and a majority's are right.

Trigger: the clock of one origin of three is 10 days behind. The publisher uses that origin, and `--delete-after 3s`.
Expected: the omitted path is removed. Release 0.3.0 passes. --control gives that origin the right time. Needs cc.
"""

import pytest

from regressions.support.case import IS_CONTROL, log_line
from regressions.support.clocks import AdjustableClock
from regressions.support.consensus import ConsensusCluster
from regressions.support.waiting import wait_until


@pytest.mark.bug("B33")
def test_slow_origin_clock_delays_expiry():
    with ConsensusCluster(3, 1) as cluster:
        # The credentials are only seconds old, so the time of the publisher and of the other origins advances instead.
        clock = AdjustableClock(cluster, [])
        clock.set_offset(10 * 86_400)
        cluster.environment = clock.environment
        for origin in cluster.origins[0 if IS_CONTROL else 1 :]:
            cluster.kill_node(origin)
            cluster.start_node(origin)
            cluster.wait_until_ready(origin)
        for _ in range(20):
            if cluster.find_leader() is cluster.origins[0]:
                cluster.restart_node(cluster.origins[0])
        cluster.admin_config = cluster.create_admin_config(cluster.origins[:1])
        cluster.publish_files({"kept": b"1", "omitted": b"2"}, "--prefix", "/a")
        cluster.publish_files({"kept": b"1"}, "--prefix", "/a", "--delete-after", "3s")
        log_line(cluster.run_command("history").output, cluster.run_command("ls", "/a").output)
        is_removed = wait_until(lambda: cluster.fetch_path("/a/omitted")[0] == 404, 20, 0.5)
        assert is_removed, f"a path kept for 3 s is {'removed' if is_removed else 'still served after 20 s'}"
