"""OPS-3, OPS-1: SIGINT does not end a starting `--take-over` process; it takes the node over first, and then exits.

Trigger: Ctrl-C on `splitkey origin --take-over` while its checks wait for another origin, which is paused for 2 s. The
running process has given up nothing at that time.
Expected: "SIGINT exits at once", and the running origin is not affected.
Got: the signal is handled only after the start. The old process hands over and exits, and so does the new one.
With --kill (known bug K22), the successor is instead killed during the handover.
--control sends no signal to the successor.
"""

import os
import signal
import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, log_line
from regressions.support.cluster import Cluster


@pytest.mark.bug("H7")
@pytest.mark.bug("H7", "--kill")
def test_sigint_during_takeover_stops_origin():
    with Cluster(origin_count=3) as cluster:
        origin, peer_pid = cluster.origins[0], cluster.list_pids(cluster.origins[1])[0]
        should_kill = "--kill" in ARGUMENTS
        if not should_kill:
            os.kill(peer_pid, signal.SIGSTOP)
        successor = cluster.start_node(origin, "--take-over")
        time.sleep(1)
        if not IS_CONTROL:
            successor.send_signal(signal.SIGKILL if should_kill else signal.SIGINT)
        time.sleep(1)
        log_line("1 s later, the successor's exit code is", successor.poll())
        os.kill(peer_pid, signal.SIGCONT)
        time.sleep(15)
        process_count = len(cluster.list_pids(origin))
        try:
            is_ready = cluster.wait_until_ready(origin, timeout=10) >= 0
        except AssertionError:
            is_ready = False
    assert is_ready, f"{origin['name']} has {process_count} processes; it is ready: {is_ready}"
