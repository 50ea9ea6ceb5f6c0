"""PUB-26: a pause of one follower delays every duration of the site by the length of that pause.

Trigger: a publish commits while a follower is paused, and a later one is sent to that follower. No origin restarts.
Expected: the end of a running `--delete-after` period moves by at most 3 s. Got: it moves by the pause.
--control does not pause the follower.
"""

import json
import signal
import time

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import MIB, write_files
from regressions.support.commands import run_checked
from regressions.support.consensus import ConsensusCluster

PAUSE_SECONDS, MAX_DELAY_SECONDS = 15, 3


@pytest.mark.bug("B611", xfail=True)
def test_paused_origin_delays_expiry(tmp_path):
    with ConsensusCluster(origin_count=3) as cluster:
        leader = cluster.find_leader()
        follower = next(origin for origin in cluster.origins if origin["name"] != leader["name"])
        leader_config, follower_config = (cluster.create_admin_config([origin]) for origin in (leader, follower))

        def get_expiry_time():
            result = run_checked(cluster, "ls", "/debian/omitted", "--json", config=leader_config)
            return json.loads(result.stdout)["expires_at"]

        cluster.publish_files({"kept": b"kept", "omitted": b"omitted"}, "--prefix", "/debian")
        cluster.publish_files({"kept": b"kept"}, "--prefix", "/debian", "--delete-after", "3days")
        initial_time = get_expiry_time()

        if not IS_CONTROL:
            cluster.signal_node(follower, signal.SIGSTOP)
        write_files(tmp_path, {"index": b"index"})
        run_checked(cluster, "publish", tmp_path, "--prefix", "/pypi", config=leader_config)
        time.sleep(PAUSE_SECONDS)
        cluster.signal_node(follower, signal.SIGCONT)
        cluster.wait_until_ready(follower)
        # The leader would run a small publish itself.
        write_files(tmp_path, {"package": bytes(MIB)})
        run_checked(cluster, "publish", tmp_path, "--prefix", "/pypi", config=follower_config)
        delay = get_expiry_time() - initial_time
        assert delay <= MAX_DELAY_SECONDS, f"the period ends {delay} s later"
