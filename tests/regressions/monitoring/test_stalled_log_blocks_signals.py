"""OPS-3: after a SIGHUP during a stall of the access log, an origin ignores SIGTERM and SIGINT.

Trigger: a write to the access log blocks (here, a full pipe), and the daily logrotate sends SIGHUP.
Expected: SIGTERM makes `/ready` 503, and SIGINT "exits at once".
Got: `/ready` stays 200 and the process keeps running, because the task that handles signals waits for the log's mutex.
With --control, there is no SIGHUP.
"""

import os
import signal
import tempfile
import time
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import Cluster, LogPipe
from regressions.support.programs import run_curl
from regressions.support.steering import get_readiness
from regressions.support.waiting import measure_wait_time


@pytest.mark.manual
def test_stalled_log_blocks_signals():
    with tempfile.TemporaryDirectory() as directory:
        log_pipe = LogPipe(Path(directory) / "access.log")
        with Cluster(origin_settings=[f'access_log.path="{log_pipe.path}"']) as cluster:
            origin = cluster.origins[0]
            pid = cluster.list_pids(origin)[0]
            log_pipe.stall_writes()
            require_condition(run_curl(cluster, cluster.edges[0]) == (0, "200"), "the request failed")
            time.sleep(2)
            if not IS_CONTROL:
                os.kill(pid, signal.SIGHUP)
            time.sleep(1)
            os.kill(pid, signal.SIGTERM)
            time.sleep(5)
            readiness = get_readiness(cluster, origin)[0]
            os.kill(pid, signal.SIGINT)
            exit_delay = measure_wait_time(lambda: not cluster.list_pids(origin), 20)
    assert readiness != 200 and exit_delay is not None, (
        f"/ready is {readiness} 5 s after SIGTERM; seconds from SIGINT to the exit: {exit_delay or 'over 20'}"
    )
