"""ADM-7: origin share is under 5% once responses average over 8 kB, or 25 kB on new connections.

Trigger: warm, healthy edges serve a file of 8,500 bytes on open connections, and one of 26,000 bytes on new ones (one ECDSA certificate).
Expected: under 5%. Got: about 5.6% for both, though heads count as delivered. With --control, the files are twice as large.
"""

import os

import pytest

from regressions.support.case import IS_CONTROL, log_line
from regressions.support.traffic import measure_share, start_cluster, start_egress_counter


@pytest.mark.manual
def test_share_exceeds_limit_above_break_even():
    shares = {}
    with start_cluster() as cluster:
        start_egress_counter(cluster)
        for size, connection_count, requests_per_connection in ((8500, 20, 200), (26_000, 1000, 1)):
            size *= 1 + IS_CONTROL
            cluster.publish_files({f"{size}.deb": os.urandom(size)})
            measure_share(cluster, f"/{size}.deb", 40, 1)
            egress_bytes, delivered_bytes, _ = measure_share(
                cluster, f"/{size}.deb", connection_count, requests_per_connection
            )
            log_line(
                f"{size} bytes: the origins send {egress_bytes // (connection_count * requests_per_connection)} bytes per response"
            )
            shares[f"{size} bytes, {requests_per_connection} per connection"] = round(
                100 * egress_bytes / delivered_bytes, 2
            )
    assert max(shares.values()) < 5, f"origin share in percent: {shares}"
