"""BKT-5: taken-down content stayed for `store.deletion_delay` in a pack that was written during the takedown.

The repacking recorded its pack between the purge's plan and its release, which removed the only location that led to that pack.
A paused follower widens that interval. In the control, the repacking ends first.
"""

import signal
import threading
import time

import pytest

from regressions.support.bucket import PROMPT_COLLECTION, DeployedBucketCluster, FaultyRequestHandler, S3Server
from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import KIB, create_content, signal_node
from regressions.support.commands import run_checked
from regressions.support.waiting import wait_until

SECRET = create_content("secret", 4 * KIB)


class SlowRepackingHandler(FaultyRequestHandler):
    """Withholds the reply to the first PUT of an object until `server.may_reply` is set."""

    def send_reply(self, *arguments, **options):
        proxy = self.server
        if self.command == "PUT" and "/site-" not in self.path and proxy.is_armed and not proxy.is_waiting:
            proxy.is_waiting = True
            proxy.may_reply.wait(60)
        super().send_reply(*arguments, **options)


@pytest.mark.bug("X962")
def test_takedown_reaches_a_pack_that_is_recorded_before_the_release():
    settings = [*PROMPT_COLLECTION, "publishing.audit_interval=5s", "store.deletion_delay=72h"]
    with S3Server() as server, DeployedBucketCluster(server, origin_settings=settings) as cluster:
        proxy = cluster.proxy
        proxy.RequestHandlerClass, proxy.may_reply = SlowRepackingHandler, threading.Event()
        proxy.is_armed = proxy.is_waiting = False
        cluster.restart_origins()
        cluster.publish_files({"secret": SECRET, "kept": b"kept", "removed": create_content("removed", 64 * KIB)})
        leader = cluster.find_leader()
        follower = next(origin for origin in cluster.origins if origin is not leader)
        proxy.is_armed = True
        run_checked(cluster, "remove", "/removed")
        require_condition(wait_until(lambda: proxy.is_waiting, 90), "the pack is not rewritten")
        if IS_CONTROL:
            proxy.may_reply.set()
        # The purge starts with a read of the marker.
        proxy.faults["MARKER"] = "hold"
        run_checked(cluster, "takedown", "/secret")
        time.sleep(2.2)
        signal_node(cluster, follower, signal.SIGSTOP)
        proxy.faults.clear()
        time.sleep(0.2)
        proxy.may_reply.set()
        time.sleep(0.1)
        signal_node(cluster, follower, signal.SIGCONT)
        assert wait_until(lambda: not server.find_keys(SECRET), 40, 0.5), cluster.run_command("store status").output
