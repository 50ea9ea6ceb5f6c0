"""PUB-22: a publish waits for origins outside the majority at most twice its upload time.

Trigger: one of three origins loses its link to the leader. A file of one byte is published through the other follower.
Expected, as in release 0.3.0: under 2 s. Got: over 3 s for every publish.
--control leaves the link up.
"""

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import write_files
from regressions.support.commands import run_checked
from regressions.support.consensus import ConsensusCluster, set_link


@pytest.mark.bug("B79")
def test_publish_waits_for_lagging_origin():
    with ConsensusCluster(3, 1) as cluster:
        proxies = cluster.route_through_proxies()
        cluster.restart_origins()
        leader = cluster.find_leader()
        follower, lagging_origin = (origin for origin in cluster.origins if origin is not leader)
        set_link(proxies, leader, lagging_origin, IS_CONTROL)
        source, config, durations = cluster.directory / "source", cluster.create_admin_config([follower]), []
        for version in range(5):
            write_files(source, {"index": b"%d" % version})
            durations.append(run_checked(cluster, "publish", source, config=config).duration)
    # The origin lags only after the first commit.
    assert min(durations[1:]) < 2, f"seconds for each publish: {durations}"
