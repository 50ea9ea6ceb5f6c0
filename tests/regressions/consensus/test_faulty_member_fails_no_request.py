"""One faulty origin fails no request at another, and lets none be stale.

Trigger: of three origins, the leader or (--follower) a follower has a frozen file system, or (--one-way) none of its answers arrives.
Expected: publishes through the others are confirmed, and each request after one gets the new file.
"""

import contextlib
import subprocess

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL
from regressions.support.cluster import MIB
from regressions.support.consensus import ConsensusCluster
from regressions.support.disks import use_loop_disks
from regressions.support.slow_origins import drop_replies
from regressions.support.waiting import wait_until


@contextlib.contextmanager
def freeze_disk(_cluster, origin):
    subprocess.run(["fsfreeze", "--freeze", origin["data_directory"]], check=True)
    try:
        yield
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", origin["data_directory"]], check=True)


@pytest.mark.bug("H212")
@pytest.mark.bug("H212", "--follower")
@pytest.mark.bug("H212", "--one-way")
@pytest.mark.bug("H212", "--one-way", "--follower")
def test_faulty_member_fails_no_request():
    with ConsensusCluster(3, 1, ["workers=1"], ["relay.workers=1"]) as cluster, contextlib.ExitStack() as stack:
        if "--one-way" not in ARGUMENTS:
            stack.enter_context(use_loop_disks(cluster, cluster.origins, 320 * MIB))
        leader = cluster.find_leader()
        origins = sorted(cluster.origins, key=lambda origin: (origin is leader) == ("--follower" in ARGUMENTS))
        faulty_origin, *healthy_origins = origins
        cluster.attach_edge(cluster.edges[0], healthy_origins[:1])
        config = cluster.create_admin_config(healthy_origins)
        if not IS_CONTROL:
            stack.enter_context((drop_replies if "--one-way" in ARGUMENTS else freeze_disk)(cluster, faulty_origin))
        for content in (b"first", b"second", b"third"):
            publish = cluster.start_publish({"file": content}, config=config)
            assert wait_until(lambda publish=publish: publish.poll() is not None, 40), "the publish has not ended"
            assert publish.returncode == 0, publish.stdout.read()
            for _ in range(10):
                assert cluster.fetch_path("/file")[:2] == (200, content)
