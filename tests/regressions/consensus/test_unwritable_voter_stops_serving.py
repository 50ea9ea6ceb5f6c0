"""REP-12: a voter whose disk refuses writes stops serving the files that it has.

Trigger: three origins, default settings; one edge uses only one follower. That follower's disk refuses writes
(RLIMIT_FSIZE, so EFBIG). Publishing continues until the leader compacts its log. With --latency, the round trip between
origins rises to 120 ms for 8 s instead. With --election, another origin becomes the leader instead.

Expected: the follower "votes and serves what it has", so an old file gets 200.
Got: every request to it gets 503 for as long as the disk refuses writes. With --latency its Raft node is stopped too.

--control keeps the disk fault and leaves out the large publishes or the latency.
"""

import collections
import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.consensus import PipedLogCluster, set_link
from regressions.support.waiting import wait_until


@pytest.mark.bug("H17", "--election")
@pytest.mark.bug("H17")
@pytest.mark.bug("H17", "--latency")
def test_unwritable_voter_stops_serving():
    with PipedLogCluster(3, 1) as cluster:
        proxies = cluster.route_through_proxies() if {"--latency", "--election"} & set(ARGUMENTS) else {}
        cluster.restart_origins()
        leader = cluster.find_leader()
        follower = next(origin for origin in cluster.origins if origin is not leader)
        cluster.attach_edge(cluster.edges[0], [follower])
        cluster.set_file_size_limit(follower, 0)
        for version in range(15):
            cluster.publish_files({"file": b"%d" % version})
        require_condition(
            cluster.fetch_until_answered("/hello.txt", 10)[0] == 200, "the follower did not serve before the trigger"
        )

        if "--latency" in ARGUMENTS and not IS_CONTROL:
            for delay, duration in ((0.06, 8), (0, 1)):
                for proxy in proxies.values():
                    proxy.delay = delay
                time.sleep(duration)
        elif "--election" in ARGUMENTS and not IS_CONTROL:
            # The follower's own vote must not elect it, so it misses a publish first.
            (successor,) = (origin for origin in cluster.origins if origin not in (leader, follower))
            set_link(proxies, leader, follower, False)
            publish = cluster.start_publish({"file": b"missed"}, config=cluster.create_admin_config([leader]))
            require_condition(publish.wait() == 0, "the publish failed")
            set_link(proxies, leader, successor, False)
            require_condition(
                wait_until(lambda: cluster.sum_metrics(successor, "consensus_is_leader"), 30), "no other origin leads"
            )
            for origin in (follower, successor):
                set_link(proxies, leader, origin, True)
        elif not IS_CONTROL:
            for version in range(2):
                cluster.publish_files({f"pool/{index:0200}": b"%d" % version for index in range(6000)})
        # Outlasts the leader's longest timeout for entries.
        time.sleep(25)
        cluster.publish_files({"file": b"last"})
        statuses = collections.Counter(cluster.fetch_path("/hello.txt")[0] for _ in range(10))
        disks = {
            origin["name"]: (origin["disk"], origin["last_log_index"]) for origin in cluster.list_origins()["origins"]
        }
        assert statuses[200] > (8 if "--election" in ARGUMENTS else 0), (
            f"statuses of GET /hello.txt at {follower['name']}: {dict(statuses)}; disks and log indexes {disks}"
        )
