"""REP-7: a learner that restarts after a recovery is ready while a confirmed file has one copy.

Trigger: six origins with slow links. A file is confirmed on three of five voters. All restart, two of those three with empty disks,
so every /ready is rightly 503. The learner then restarts again.
Expected: its /ready stays 503 until a majority of the voters has the file. Got: 200.

--control does not restart the learner again.
"""

import os
import time

import pytest

from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.consensus import ConsensusCluster
from regressions.support.disks import get_blob_path
from regressions.support.waiting import wait_until


@pytest.mark.bug("L4")
def test_restarted_learner_skips_blob_check():
    CONTENT = os.urandom(100 << 20)

    with ConsensusCluster(6, 1, origin_settings=["workers=1"]) as cluster:

        def list_holders():
            return [origin["name"] for origin in cluster.origins if get_blob_path(origin, CONTENT).exists()]

        roles = cluster.get_roles()
        learner = next(origin for origin in cluster.origins if roles[origin["name"]] == "learner")
        voters = [origin for origin in cluster.origins if origin is not learner]
        for origin in voters[3:] + [learner]:
            cluster.kill_node(origin)
        log_line(cluster.publish_files({"image": CONTENT}).output)
        for proxy in cluster.route_through_proxies().values():
            proxy.bytes_per_second = 200_000
        for origin in cluster.origins:
            cluster.kill_node(origin)
        for origin in voters[1:3]:
            cluster.erase_disk(origin)
        for origin in cluster.origins:
            cluster.start_node(origin)
        require_condition(cluster.find_leader(30), "the cluster did not recover")
        time.sleep(5)
        log_line(cluster.get_roles(), "ready:", list(map(cluster.is_ready, cluster.origins)), "copies:", list_holders())
        require_condition(not cluster.is_ready(learner), "the learner is ready before its restart")
        if not IS_CONTROL:
            cluster.kill_node(learner)
            cluster.start_node(learner)
        is_ready = wait_until(lambda: cluster.is_ready(learner), 10)
        holders = list_holders()
        log_line(cluster.get_roles(), "ready:", list(map(cluster.is_ready, cluster.origins)))
    assert not is_ready or len(holders) >= 3, f"{learner['name']} is ready: {is_ready}; the file is on {holders}"
