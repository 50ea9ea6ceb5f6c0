"""OPS-7: a stalled log disk loses lines at a backlog of about 0.6 MiB, not 64 MiB.

Trigger: an origin with 16 workers (the default is all cores) logs to a pipe whose reader pauses for 60 s,
under about 200 requests per second through 16 edges.
Expected: every request is in the log, because the backlog stays near 1 MiB.
Got: lines are dropped after about 37 s. The queue holds 1,024 batches, and each worker sends one every 500 ms whatever its size.
With --control, the reader does not pause.
"""

import os
import tempfile
import threading
import time
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, log_line
from regressions.support.cluster import MIB, Cluster
from regressions.support.http_client import BackgroundLoad
from regressions.support.waiting import measure_wait_time

STALL_SECONDS = 60


@pytest.mark.bug("B18")
def test_access_log_dropped_early():
    with tempfile.TemporaryDirectory() as directory:
        log_path = Path(directory) / "access.log"
        os.mkfifo(log_path)
        descriptor, chunks, may_read = os.open(log_path, os.O_RDWR), [], threading.Event()

        def read_log():
            while may_read.wait():
                chunks.append(os.read(descriptor, 65536))

        may_read.set()
        threading.Thread(target=read_log, daemon=True).start()
        with Cluster(
            edge_count=16,
            origin_settings=["workers=16", f'access_log.path="{log_path}"'],
            edge_settings=["relay.workers=1"],
        ) as cluster:
            if not IS_CONTROL:
                may_read.clear()
            load = BackgroundLoad(
                cluster, cluster.edges, {"/hello.txt": b"hello\n"}, connection_count=64, interval=0.3, range_fraction=0
            )
            get_dropped_bytes = lambda: cluster.sum_metrics(cluster.origins[0], "access_log_dropped_bytes")
            first_drop_time = measure_wait_time(get_dropped_bytes, STALL_SECONDS, interval=0.5)
            time.sleep(STALL_SECONDS - (first_drop_time or STALL_SECONDS))
            outcomes, _ = load.stop_load()
            may_read.set()
            time.sleep(3)
            text, dropped_bytes = b"".join(chunks), get_dropped_bytes()
    line_count = text.count(b"\n")
    log_line(outcomes, f"first_drop_time={first_drop_time} written_bytes={len(text)} dropped_bytes={dropped_bytes}")
    assert line_count >= outcomes["ok"], (
        f"the log has {line_count} of {outcomes['ok']} requests; the whole backlog was {(len(text) + dropped_bytes) / MIB:.2f} MiB"
    )
