"""REP-5: a `block` whose origin loses the leader's reply takes effect again, after a later `unblock`.

Trigger: the command's origin is cut off from the others for a few seconds, just after the leader has committed the block.
A second administrator removes the block. The origin then repeats the proposal, and reports its rejection as if the
command had never taken effect. --control cuts nothing.
"""

import threading
import time

import pytest

from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.cluster import start_command
from regressions.support.commands import run_checked
from regressions.support.consensus import ConsensusCluster, set_link
from regressions.support.waiting import wait_until

NETWORK = "198.51.100.0/24"
OUTAGE_SECONDS = 1.2


@pytest.mark.bug("W884")
def test_forwarded_block_undoes_later_command():
    with ConsensusCluster(origin_count=3, origin_settings=["concentrate_load=true"]) as cluster:
        proxies = cluster.route_through_proxies()
        cluster.restart_origins()
        wait_until(lambda: sorted(cluster.get_roles().values()) == ["leader", "voter", "voter"], 30)
        leader = cluster.find_leader()
        follower = next(origin for origin in cluster.origins if origin is not leader)
        others = [origin for origin in cluster.origins if origin is not follower]
        near_config, far_config = cluster.create_admin_config([follower]), cluster.create_admin_config([leader])

        def is_blocked():
            return NETWORK in run_checked(cluster, "blocks", config=far_config).stdout

        class CuttingEvent(threading.Event):
            def wait(self):
                if not has_cut.is_set() and is_blocked():
                    for origin in others:
                        set_link(proxies, follower, origin, False)
                    has_cut.set()
                return super().wait()

        has_cut = threading.Event()
        if not IS_CONTROL:
            proxies[follower["name"], leader["name"]].is_receiving.__class__ = CuttingEvent
        process = start_command(cluster, "block", NETWORK, config=near_config)
        require_condition(wait_until(is_blocked, 30), "`block` has no effect")
        require_condition(IS_CONTROL or has_cut.wait(10), "no reply was held")
        run_checked(cluster, "unblock", NETWORK, config=far_config)
        time.sleep(OUTAGE_SECONDS)
        for origin in others:
            set_link(proxies, follower, origin, True)
        log_line(f"`block`: {process.communicate(timeout=120)[0].strip()} (exit code {process.returncode})")
        assert not is_blocked(), "`block` took effect again and undid the later `unblock`"
