"""ADM-1: an origin exceeds its uplink cap in the second in which stalled edges read again.

Trigger: 16 edges that are filling are paused for 3 s (SIGSTOP), as by a short network outage or by hostile edges.
Expected: at most admission.uplink_megabits_per_second (200) in any second.
Got: about 300. Bytes are charged before they enter a connection's queues, which hold about 1 MiB per edge
and empty all at once. The rate is the kernel's `bytes_acked` of the link port (needs `ss`). --control omits the pause.
--full-sockets has a cap of 10 and a pause of 6 s, after which the sockets' unsent bytes alone exceed a second of the cap.
"""

import os
import signal
import socket
import time
from pathlib import Path

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import MIB, Cluster, create_content
from regressions.support.http_client import SlowDownload
from regressions.support.traffic import UplinkMeter

EDGE_COUNT = 16
CAP_MEGABITS, PAUSE_SECONDS = (10, 6) if "--full-sockets" in ARGUMENTS else (200, 3)


def measure_rate(meter, action=lambda: None):
    """Returns the megabits that were sent within an interval of at most a second, or their rate if sampling took longer."""
    start_time, start_bytes = time.monotonic(), meter.get_sent_bytes()
    action()
    time.sleep(max(0, start_time + 0.95 - time.monotonic()))
    return round((meter.get_sent_bytes() - start_bytes) * 8e-6 / max(1, time.monotonic() - start_time))


@pytest.mark.bug("B4")
@pytest.mark.bug("B4", "--full-sockets", xfail=True, strict=False)
def test_uplink_cap_exceeded_when_edges_resume():
    files = {f"/{index}.iso": create_content(index, 20 * MIB) for index in range(EDGE_COUNT)}

    if "--full-sockets" in ARGUMENTS:
        # Otherwise a paused edge's kernel accepts all the fill that the edge has requested.
        require_condition(
            [name for _, name in socket.if_nameindex()] == ["lo"], "the case needs its own network namespace"
        )
        Path("/proc/sys/net/ipv4/tcp_rmem").write_text("4096 131072 131072")

    with Cluster(
        edge_count=EDGE_COUNT,
        origin_settings=[f"admission.uplink_megabits_per_second={CAP_MEGABITS}"],
        edge_settings=["cache.memory_size=512MiB"],
    ) as cluster:
        cluster.publish_files(files)
        pids = [] if IS_CONTROL else [pid for edge in cluster.edges for pid in cluster.list_pids(edge)]
        signal_edges = lambda number: [os.kill(pid, number) for pid in pids]
        _downloads = [
            SlowDownload(cluster, edge, path, content, 0) for edge, (path, content) in zip(cluster.edges, files.items())
        ]
        meter = UplinkMeter(cluster.origins[0])
        rates = [measure_rate(meter)]
        signal_edges(signal.SIGSTOP)
        time.sleep(PAUSE_SECONDS)
        rates += [measure_rate(meter, lambda: signal_edges(signal.SIGCONT)), measure_rate(meter)]
    assert max(rates) <= CAP_MEGABITS, (
        f"Mbit in the second before the pause and the two after it: {rates}, with a cap of {CAP_MEGABITS}"
    )
