"""P5, K28: with healthy edges, the origins send under 5% of the bytes delivered.

Trigger: of 1,000 downloads of a cached 2 MB file, 200 come from clients without a CBC suite.
Expected: under 5%, which refusing the excess achieves. Got: 20%, because each origin starts with an allowance of 6 GiB.
With --control, 20 downloads come from such clients.
"""

import os
import ssl

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.traffic import measure_share, start_cluster, start_egress_counter

PASSTHROUGH_COUNT = 20 if IS_CONTROL else 200


@pytest.mark.bug("B3", xfail=True, strict=False)
def test_passthrough_ignores_delivered_bytes():
    with start_cluster() as cluster:
        cluster.publish_files({"package.deb": os.urandom(2_000_000)})
        start_egress_counter(cluster)
        context = ssl.create_default_context(cafile=cluster.ca_certificate)
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        results = [
            measure_share(cluster, "/package.deb", 1000 - PASSTHROUGH_COUNT, 1),
            measure_share(cluster, "/package.deb", PASSTHROUGH_COUNT, 1, tls_context=context),
        ]
    egress_bytes, delivered_bytes, _ = map(sum, zip(*results))
    assert egress_bytes < 0.05 * delivered_bytes, (
        f"origin share {egress_bytes / delivered_bytes:.1%} of {delivered_bytes} bytes"
    )
