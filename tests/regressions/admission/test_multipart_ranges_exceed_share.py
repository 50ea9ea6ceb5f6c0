"""P5, ADM-7: with healthy edges, origin share is under 5% for popular content and responses over 8 kB.

Trigger: requests on open connections for 20 ranges of 4 KiB of a cached file (85 kB per response), as delta downloads send them.
Expected: under 5%. Got: about 7.5%, because the origin sends every part's header. With --control, each range has 16 KiB.
"""

import os

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import KIB, MIB
from regressions.support.traffic import measure_share, start_cluster, start_egress_counter

RANGE_LENGTH = 16 * KIB if IS_CONTROL else 4 * KIB


@pytest.mark.bug("B2")
def test_multipart_ranges_exceed_share():
    ranges = ",".join(f"{offset}-{offset + RANGE_LENGTH - 1}" for offset in range(0, 20 * 64 * KIB, 64 * KIB))
    with start_cluster() as cluster:
        cluster.publish_files({"primary.xml.zck": os.urandom(2 * MIB)})
        start_egress_counter(cluster)
        measure_share(cluster, "/primary.xml.zck", 24, 1)
        egress_bytes, delivered_bytes, _ = measure_share(
            cluster, "/primary.xml.zck", 20, 50, f"Range: bytes={ranges}\r\n"
        )
    assert egress_bytes < 0.05 * delivered_bytes, (
        f"origin share {egress_bytes / delivered_bytes:.1%} of {delivered_bytes} bytes in 1,000 responses"
    )
