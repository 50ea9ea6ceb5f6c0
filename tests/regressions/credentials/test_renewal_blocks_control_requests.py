"""H450: a renewal that waits for the disk blocks the control requests of all edges.

Trigger: reads of the origin's `ca_private_key` block, and one edge requests renewals.
Expected: the other edge stays up and receives a block, and renewals work again with the disk.
Got: the origin answered no edge, and reported all as down.
"""

import contextlib
import os
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import Cluster
from regressions.support.commands import run_checked
from regressions.support.mock_edge import send_edge_request
from regressions.support.waiting import wait_until

RENEWAL_COUNT = 8
# Longer than an edge stays up without a heartbeat.
STALL_SECONDS = 7
TIMEOUT_SECONDS = 60


@pytest.mark.bug("H450")
def test_renewal_blocks_control_requests():
    with Cluster(1, 2) as cluster, ThreadPoolExecutor(RENEWAL_COUNT) as executor:
        [origin], [renewing_edge, other_edge] = cluster.origins, cluster.edges

        def request_renewal():
            with contextlib.suppress(TimeoutError):
                return send_edge_request(origin, renewing_edge, "POST", "/edge/renew")[0]

        def has_block():
            return cluster.sum_metrics(other_edge, "edge_blocked_networks") == 1

        key_path = Path(tomllib.loads(Path(origin["config"]).read_text())["ca_private_key"])
        saved_path, fifo_path = key_path.with_suffix(".saved"), key_path.with_suffix(".fifo")
        os.mkfifo(fifo_path)
        os.link(key_path, saved_path)
        with open(fifo_path, "r+b", buffering=0):
            if not IS_CONTROL:
                fifo_path.replace(key_path)
            for _ in range(RENEWAL_COUNT):
                executor.submit(request_renewal)
            time.sleep(STALL_SECONDS)
            assert wait_until(lambda: cluster.sum_metrics(origin, 'origin_edges.*"up"') == 2, TIMEOUT_SECONDS)
            run_checked(cluster, "block", "192.0.2.0/24")
            assert wait_until(has_block, TIMEOUT_SECONDS)
            saved_path.replace(key_path)
        assert wait_until(lambda: request_renewal() == 200, TIMEOUT_SECONDS, 1)
