"""REP-11, REP-14: with only the link between the leader and one follower down, clients get 503 after the next write.

Trigger: that link fails, both origins still reach the third, and a publish is confirmed. The edge uses only the follower.
Expected: after 10 s, every request gets the new file. Got: 503 for as long as the link is down.
--control cuts no link.
"""

import collections
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import write_files
from regressions.support.commands import run_checked
from regressions.support.consensus import ConsensusCluster, set_link


@pytest.mark.bug("H619", xfail=True)
def test_one_failed_link_refuses_requests():
    with ConsensusCluster(3) as cluster:
        follower, leader, third = cluster.origins
        proxies = cluster.route_through_proxies()
        cluster.restart_origins()
        cluster.elect_leader(leader)
        require_condition(cluster.find_leader() is leader, "another origin leads")
        cluster.attach_edge(cluster.edges[0], [follower])
        config = cluster.create_admin_config([leader, third])
        set_link(proxies, leader, follower, IS_CONTROL)
        time.sleep(3)
        write_files(cluster.directory / "source", {"file": b"new"})
        run_checked(cluster, "publish", cluster.directory / "source", config=config)
        start_time, outcomes = time.monotonic(), collections.Counter()
        while (age := time.monotonic() - start_time) < 20:
            outcomes[int(age // 5) * 5, cluster.fetch_path("/file")[0]] += 1
            time.sleep(0.05)
        assert {status for age, status in outcomes if age >= 10} == {200}, f"by age and status: {dict(outcomes)}"
