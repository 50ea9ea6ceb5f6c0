"""P3, CRED-4: edges leave a recovered site for the origins that it has removed, once those run again.

Trigger: two of three origins freeze. The operator runs `recover --accept-data-loss`, removes both and publishes. They resume.
Running on is the operator's error (EXC-10), but "Edges stop trusting a removed origin".
Expected: clients get only the confirmed version. Got: the earlier version with status 200.
--control kills the two origins instead of resuming them.
"""

import collections
import os
import signal
import time

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import Cluster
from regressions.support.commands import run_checked
from regressions.support.http_client import fetch_when_available


@pytest.mark.bug("W37")
def test_removed_majority_displaces_recovered_site():
    with Cluster(origin_count=3) as cluster:
        lost_names = [origin["name"] for origin in cluster.origins[1:]]
        pids = [pid for origin in cluster.origins[1:] for pid in cluster.list_pids(origin)]
        cluster.publish_files({"package": b"old"})
        time.sleep(7)
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        time.sleep(5)
        run_checked(cluster, "recover", "--without", ",".join(lost_names), "--accept-data-loss")
        for name in lost_names:
            run_checked(cluster, "origins remove", name)
        cluster.publish_files({"package": b"new"})
        time.sleep(8)
        for pid in pids:
            os.kill(pid, signal.SIGKILL if IS_CONTROL else signal.SIGCONT)
        time.sleep(15)
        outcomes = collections.Counter(fetch_when_available(cluster, "/package", timeout=0)[::2] for _ in range(100))
    assert set(outcomes) == {(200, b"new")}, f"after b'new' was confirmed, clients got {dict(outcomes)}"
