"""OPS-7: a slow log destination must never delay a response.

Trigger: the reader of an origin's standard error (journald, or a log disk) stalls, and a TCP health check of the
link port makes the origin log a line.
Expected: the line is buffered or dropped, and downloads continue.
Got: the logging thread blocks in write(2), and downloads of uncached files hang until the log is read again.
"""

import contextlib
import os
import socket
import time

import pytest

from regressions.support.case import IS_CONTROL, log_line
from regressions.support.cluster import MIB, create_content
from regressions.support.fault_cluster import FaultCluster

DOWNLOAD_TIMEOUT = 20


def fill_pipe(write_descriptor):
    # A separate open file description keeps O_NONBLOCK away from the origin's descriptor.
    descriptor = os.open(f"/proc/self/fd/{write_descriptor}", os.O_WRONLY | os.O_NONBLOCK)
    with contextlib.suppress(BlockingIOError):
        while True:
            os.write(descriptor, b"\n")


@pytest.mark.bug("H11")
def test_stalled_standard_error_blocks_responses():
    with FaultCluster() as cluster:
        origin, content = cluster.origins[0], create_content("package", 3 * MIB)
        cluster.publish_files({"/package": content})
        read_descriptor, write_descriptor = os.pipe()
        cluster.kill_node(origin)
        cluster.start_node(origin, stderr=write_descriptor)
        cluster.wait_until_ready(origin)
        time.sleep(3)
        if not IS_CONTROL:
            fill_pipe(write_descriptor)
        for _ in range(5):
            socket.create_connection(("127.0.0.1", int(origin["link_address"].rsplit(":", 1)[1]))).close()
            time.sleep(0.2)
        start_time = time.monotonic()
        status, body = cluster.fetch_path("/package", timeout=DOWNLOAD_TIMEOUT)
        duration = time.monotonic() - start_time
        log_line("/ready:", cluster.get_readiness(origin))
        os.read(read_descriptor, MIB)
        time.sleep(2)
        log_line("after the log is read again:", cluster.fetch_path("/package")[0])
    assert body == content and duration < 5, f"the download ended with {status} after {duration:.1f} s"
