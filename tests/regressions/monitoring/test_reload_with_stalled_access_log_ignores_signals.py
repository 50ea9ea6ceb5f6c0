"""OPS-3: SIGTERM makes /ready 503, and SIGINT exits at once.

Trigger: a write to the access log is blocked (here a full FIFO, as on a hung disk), and log rotation sends SIGHUP.
Expected: later signals still work.
Got: the main thread waits for the lock that the blocked writer holds, so the origin ignores SIGTERM and SIGINT and
stays ready.
"""

import contextlib
import os
import signal
import tempfile
import time

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.fault_cluster import FaultCluster
from regressions.support.waiting import wait_until


@pytest.mark.bug("H11")
def test_reload_with_stalled_access_log_ignores_signals():
    with tempfile.TemporaryDirectory() as log_directory:
        log_path = f"{log_directory}/access.log"
        os.mkfifo(log_path)
        descriptor = os.open(log_path, os.O_RDWR | os.O_NONBLOCK)
        with FaultCluster(origin_settings=[f'access_log.path="{log_path}"']) as cluster:
            origin = cluster.origins[0]
            with contextlib.suppress(BlockingIOError):
                while True:
                    os.write(descriptor, b"\n")
            cluster.fetch_path("/hello.txt")
            time.sleep(2)
            if not IS_CONTROL:
                origin["process"].send_signal(signal.SIGHUP)
            time.sleep(1)
            origin["process"].send_signal(signal.SIGTERM)
            is_unready = wait_until(lambda: cluster.get_readiness(origin) != "ready", 10, interval=0.2)
            origin["process"].send_signal(signal.SIGINT)
            has_exited = wait_until(lambda: origin["process"].poll() is not None, 10, interval=0.2)
    assert is_unready and has_exited, (
        f"not ready within 10 s of SIGTERM: {is_unready}; exited within 10 s of SIGINT: {has_exited}"
    )
