"""PUB-27: while one origin is silent, every command takes over 1 s if its credential's directory is read-only.

Trigger: the credential is mounted read-only, as a secret is, or belongs to another user. One of three origins is paused.
Expected: one such wait a minute. Got: one in each command. --control leaves the directory writable.
"""

import signal
import subprocess
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.commands import enroll_publisher, run_checked
from regressions.support.consensus import DeployedConsensusCluster


@pytest.mark.bug("B952")
def test_read_only_credential_waits_for_silent_origin():
    with DeployedConsensusCluster(3) as cluster:
        config = Path(enroll_publisher(cluster, "job", "/"))
        if not IS_CONTROL:
            subprocess.run(["mount", "--bind", "-o", "ro", config.parent, config.parent], check=True)
        leader = cluster.find_leader()
        require_condition(leader, "the cluster has no leader")
        cluster.signal_node(next(origin for origin in cluster.origins if origin is not leader), signal.SIGSTOP)
        durations = [run_checked(cluster, "ls", config=config).duration for _ in range(10)]
        assert min(durations) < 1, f"the commands took {durations} s"
