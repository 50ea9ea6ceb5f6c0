"""P5, K28: with healthy edges, the origins send under 5% of the bytes delivered.

Trigger: warm edges serve a 4 KiB file on open connections. Expected: under 5%; its handshakes and two tags per response take 1.5%.
Got: 11%, of which 7 points are the head, which the origin sends whole each time. With --control, the file has 59 kB.
304s and new connections are only logged: their tags and handshakes alone exceed 5%.
--not-modified judges the 304s on open connections instead, unless --control is given.
"""

import os

import blake3
import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, log_line
from regressions.support.cluster import KIB
from regressions.support.traffic import measure_share, start_cluster, start_egress_counter

TAG_LENGTH, HANDSHAKE_LENGTH = 32, 828


@pytest.mark.bug("B3", "--not-modified", xfail=True, strict=False)
def test_small_responses():
    content, shares = os.urandom(59_000 if IS_CONTROL else 4 * KIB), []
    condition = f'If-None-Match: "{blake3.blake3(content).hexdigest()}"\r\n'
    with start_cluster() as cluster:
        cluster.publish_files({"InRelease": content})
        start_egress_counter(cluster)
        measure_share(cluster, "/InRelease", 40, 1)
        for headers, connection_count, requests_per_connection in (
            ("", 20, 200),
            ("", 1000, 1),
            (condition, 20, 200),
            (condition, 1000, 1),
        ):
            egress_bytes, delivered_bytes, head_bytes = measure_share(
                cluster, "/InRelease", connection_count, requests_per_connection, headers
            )
            minimum_bytes = connection_count * (
                HANDSHAKE_LENGTH + requests_per_connection * TAG_LENGTH * (1 if headers else 2)
            )
            shares.append(egress_bytes / delivered_bytes)
            log_line(
                f"status {304 if headers else 200}, {requests_per_connection} per connection: share {shares[-1]:.1%}; handshakes and tags {minimum_bytes / delivered_bytes:.1%}; "
                f"with heads {(minimum_bytes + head_bytes) / delivered_bytes:.1%}"
            )
    if "--not-modified" in ARGUMENTS and not IS_CONTROL:
        assert shares[2] < 0.05, f"origin share {shares[2]:.1%} for status 304 on open connections"
        return
    assert shares[0] < 0.05, f"origin share {shares[0]:.1%} for {len(content)} bytes on open connections"
