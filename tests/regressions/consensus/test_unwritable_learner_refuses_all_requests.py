"""CAT-4: a learner whose disk is full or refuses writes answers every request with 503.

Trigger: six origins with default settings, so one is a learner; the edge uses only that one. Its disk refuses writes
(RLIMIT_FSIZE) while large publishes make the leader purge its log. With --full, its disk is a full ext4 file system
instead, and it is paused during the publishes.
Expected: "The origin keeps serving and applying commands" (docs/catalog-storage.md), as a voter does.
Got: it installs one snapshot and withholds its reply, so the leader sends it nothing more. After the next publish,
every request gets 503 until the disk takes writes again.

--control gives the same fault to a voter.
"""

import contextlib
import signal
import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import MIB
from regressions.support.consensus import PipedLogCluster
from regressions.support.disks import LoopDisk
from regressions.support.waiting import wait_until


def find_origin(cluster, role):
    roles = cluster.get_roles()
    return next((origin for origin in reversed(cluster.origins) if roles.get(origin["name"]) == role), None)


@pytest.mark.bug("H620", xfail=True)
@pytest.mark.bug("H620", "--full", xfail=True)
def test_unwritable_learner_refuses_all_requests():
    with PipedLogCluster(6, 1) as cluster, contextlib.ExitStack() as stack:
        role = "voter" if IS_CONTROL else "learner"
        origin = wait_until(lambda: find_origin(cluster, role), 20)
        require_condition(origin, f"no origin is a {role}")
        if "--full" in ARGUMENTS:
            cluster.kill_node(origin)
            disk = LoopDisk(origin, 100 * MIB)
            stack.callback(disk.unmount_disk)
            stack.callback(cluster.kill_node, origin)
            cluster.start_node(origin)
            cluster.wait_until_ready(origin)
        cluster.attach_edge(cluster.edges[0], [origin])
        require_condition(cluster.get_roles()[origin["name"]] == role, f"{origin['name']} is no {role}")
        config = cluster.create_admin_config([other for other in cluster.origins if other is not origin])

        def publish_files(files):
            process = cluster.start_publish(files, config=config)
            require_condition(process.wait() == 0, process.stdout.read())

        if "--full" in ARGUMENTS:
            disk.fill_disk()
            cluster.signal_node(origin, signal.SIGSTOP)
        else:
            cluster.set_file_size_limit(origin, 0)
        for version in range(15):
            publish_files({f"copy-{version}": b"hello\n"})
        for version in range(3):
            publish_files({f"pool-{version}/{index:0200}": b"hello\n" for index in range(6000)})
        # The leader purges no entry while it waits for a reply, for which its first timeout is 1 s.
        time.sleep(3)
        for version in range(20):
            publish_files({f"later-{version}": b"hello\n"})
        publish_files({f"pool-3/{index:0200}": b"hello\n" for index in range(18_000)})
        time.sleep(3)
        cluster.signal_node(origin, signal.SIGCONT)
        # Outlasts the leader's longest timeout for entries, which can postpone the purge.
        for version in range(7):
            time.sleep(4)
            publish_files({f"last-{version}": b"hello\n"})
            status = cluster.fetch_until_answered("/hello.txt", 10)[0]
            assert status == 200, f"the {role} {origin['name']} has answered {status} for an old file for 10 s"
