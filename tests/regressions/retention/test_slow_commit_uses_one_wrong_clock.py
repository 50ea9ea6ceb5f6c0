"""PUB-18: if its peers take over 1 s to answer, an origin dates a commit by its own clock, and the previous generation expires at once.

Trigger: one of three origins has a clock that is 3 days behind. A publish commits through it while its requests to the other two are
delayed by about 1.2 s. 16 ordinary publishes follow.
Expected: the previous generation, seconds old, is kept for 48 h ("Expiry follows a majority's clocks"). Got: it is not retained.

--control has the wrong clock without the delay. Needs cc. All settings are defaults.
"""

import threading
import time

import pytest

from regressions.support.case import IS_CONTROL, log_line
from regressions.support.clocks import AdjustableClock
from regressions.support.commands import get_generation, get_history, run_logged
from regressions.support.consensus import ConsensusCluster
from regressions.support.tcp_proxies import StallingProxy


@pytest.mark.bug("L21")
def test_slow_commit_uses_one_wrong_clock():
    with ConsensusCluster(3, 1) as cluster:
        proxies = cluster.route_through_proxies()
        cluster.restart_origins()
        # The credentials are only seconds old, so the time of the publisher and of two origins advances instead.
        origin, clock = cluster.origins[0], AdjustableClock(cluster, cluster.origins[1:])
        cluster.kill_node(origin)
        cluster.start_node(origin)
        cluster.wait_until_ready(origin)
        clock.set_offset(3 * 86400)
        cluster.environment = clock.environment
        delayed_proxies = (
            [] if IS_CONTROL else [proxy for names, proxy in proxies.items() if names[0] == origin["name"]]
        )

        class DelayTrigger(threading.Event):
            """Each request of the publisher starts a delay of 1.2 s, unless one is in progress."""

            def wait(self):
                for proxy in filter(lambda proxy: proxy.is_sending.is_set(), delayed_proxies):
                    proxy.is_sending.clear()
                    threading.Timer(1.2, proxy.is_sending.set).start()

        config, admin_proxy = (
            cluster.create_admin_config([origin]),
            StallingProxy(int(origin["link_address"].rsplit(":", 1)[1])),
        )
        config.write_text(config.read_text().replace(origin["link_address"], f"127.0.0.1:{admin_proxy.port}"))
        admin_proxy.is_sending = DelayTrigger()
        for attempt_index in range(6):
            cluster.publish_files({"file": b"good %d" % attempt_index})
            generation, publish = get_generation(cluster), cluster.start_publish({"file": b"hello\n"}, config=config)
            log_line(f"publish: exit {publish.wait()}")
            age_hours = (time.time() + 3 * 86400 - get_history(cluster)["generations"][-1]["published_at"]) / 3600
            if age_hours > 1:
                break
        for index in range(16):
            cluster.publish_files({"other": b"%d" % index})
        time.sleep(2)
        result = run_logged(cluster, "rollback", generation)
    assert result.returncode == 0, (
        f"the commit is dated {age_hours:.0f} h ago; rollback to the generation before it exited {result.returncode}"
    )
