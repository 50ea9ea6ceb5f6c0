"""SEC-11, K19: the route table gives `/edge/segments` 120 s until the response's head, and then 408.

Trigger: an edge reads 4 bulk transfers slowly (256 KiB/s) on one fill connection, and requests a segment on another.
Expected: data, a status or a close within 120 s. Got: no byte in 135 s. With --control, the first connection reads at full speed.
"""

import contextlib
import os
import threading
import time

import blake3
import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import KIB, MIB, Cluster
from regressions.support.fill_client import FillConnection

TIMEOUT_SECONDS = 135


@pytest.mark.manual
def test_fill_request_has_no_timeout():
    content = os.urandom(16 * MIB)
    with Cluster() as cluster:
        cluster.publish_files({"image.iso": content})
        blob = (blake3.blake3(content).digest(), len(content))
        slow, waiting = (FillConnection(cluster.edges[0], cluster.origins[0]) for _ in range(2))
        slow.request_segments(*blob, list(range(8)) * 4)
        require_condition(slow.socket.recv(8)[4] == 0, "the first response is not a data frame")

        def read_responses():
            with contextlib.suppress(OSError):
                while data := slow.socket.recv(64 * KIB):
                    time.sleep(0 if IS_CONTROL else len(data) / (256 * KIB))

        threading.Thread(target=read_responses, daemon=True).start()
        time.sleep(1)
        start_time = time.monotonic()
        waiting.request_segments(*blob, [0])
        waiting.socket.settimeout(TIMEOUT_SECONDS)
        try:
            outcome = f"the frame header {waiting.socket.recv(8).hex()!r}"
        except TimeoutError:
            outcome = None
        except OSError as error:
            outcome = repr(error)
    assert outcome, (
        f"the segment request got {outcome or 'neither data nor 408'} after {time.monotonic() - start_time:.0f} s (documented timeout: 120 s)"
    )
