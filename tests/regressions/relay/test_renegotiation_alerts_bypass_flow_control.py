"""ADM-4, ADM-1: one client that reads nothing makes an edge buffer without bound, and saturates an origin worker.

Trigger: on one TLS 1.2 `passthrough` connection, the client repeats an empty ClientHello (4 bytes) for
up to 45 s, and never reads.
Expected: the connection ends, or stops being read once its unread output reaches a window. A client may hold
at most 1/32 of `admission.connection_memory`, which is 128 MiB.
Got: each message gets an 85-byte `no_renegotiation` warning, outside every window and budget. The origin keeps
granting input credit, and the edge keeps all the alerts in memory.
`--control` repeats HEAD requests instead.
"""

import time

import pytest

from regressions.support.case import IS_CONTROL, log_line
from regressions.support.cluster import MIB, Cluster
from regressions.support.record_client import APPLICATION_DATA, HANDSHAKE, RecordClient

RECORD = (
    (APPLICATION_DATA, b"HEAD /hello.txt HTTP/1.1\r\nHost: localhost\r\n\r\n" * 300)
    if IS_CONTROL
    else (HANDSHAKE, b"\1\0\0\0" * 4096)
)


@pytest.mark.bug("X2")
def test_renegotiation_alerts_bypass_flow_control():
    MAX_UNREAD_MIB = 128

    with Cluster(
        origin_settings=["admission.uplink_megabits_per_second=2500", "admission.connection_memory=4GiB"]
    ) as cluster:
        edge, origin = cluster.edges[0], cluster.origins[0]
        client = RecordClient(cluster.ca_certificate, edge["port"], "ECDHE-ECDSA-AES256-SHA384")
        initial_mib, initial_ticks = cluster.get_usage(edge)["anonymous_mib"], cluster.get_usage(origin)["cpu_ticks"]
        start_time, sent_length, growth_mib = time.monotonic(), 0, 0
        try:
            while time.monotonic() < start_time + 45 and growth_mib < 3 * MAX_UNREAD_MIB:
                for _ in range(16):
                    client.socket.sendall(client.seal_record(*RECORD))
                    sent_length += len(RECORD[1])
                growth_mib = max(growth_mib, cluster.get_usage(edge)["anonymous_mib"] - initial_mib)
        except OSError as error:
            log_line(f"the input is no longer accepted: {error!r}")
        duration, origin_mib = (
            time.monotonic() - start_time,
            cluster.sum_metrics(origin, "origin_sent_bytes_total") / MIB,
        )
        core_count = (cluster.get_usage(origin)["cpu_ticks"] - initial_ticks) / 100 / duration
    assert min(growth_mib, origin_mib) <= MAX_UNREAD_MIB, (
        f"in {duration:.0f} s, {sent_length / MIB:.0f} MiB from one client made the origin send {origin_mib:.0f} MiB with {core_count:.2f} cores, and the edge grew by {growth_mib} MiB"
    )
