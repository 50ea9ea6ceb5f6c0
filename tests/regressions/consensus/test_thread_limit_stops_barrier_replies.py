"""H280: an origin that can create no thread answers no read barrier on a new connection.

Trigger: two of three origins are at their thread limit (RLIMIT_NPROC, as systemd's TasksMax), and the third restarts.
Expected: the third origin passes its barriers, because the others answer on their consensus threads.
Got: it cannot decode those answers, reconnects without end and never becomes ready.
--control sets no limit.
"""

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.fault_cluster import FaultCluster
from regressions.support.waiting import wait_until


@pytest.mark.bug("H280")
def test_thread_limit_stops_barrier_replies():
    with FaultCluster(origin_count=3, is_unprivileged=True) as cluster:
        *limited_origins, restarted_origin = cluster.origins
        cluster.kill_node(restarted_origin)

        def count_passed_barriers():
            try:
                round_count, timeout_count = (
                    cluster.sum_metrics(restarted_origin, f"barrier_{name}_total") for name in ("rounds", "timeouts")
                )
                return round_count - timeout_count
            except OSError:
                return 0

        with cluster.lower_soft_limit([] if IS_CONTROL else limited_origins, "nproc", 1):
            cluster.start_node(restarted_origin)
            assert wait_until(lambda: count_passed_barriers() >= 3, 30), cluster.get_readiness(restarted_origin)
