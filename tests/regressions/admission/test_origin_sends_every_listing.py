"""P5, ADM-7: with healthy edges, origin share is under 5% once each copy is downloaded 21 times and responses average over 8 kB.

Trigger: 2,000 requests on open connections for the unchanged listing of a directory with 500 files (70 kB).
Expected: under 5%. Got: over 100%, because no edge caches a listing. With --control, the same bytes are published as index.html.
"""

import asyncio

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.http_client import Connection
from regressions.support.traffic import measure_share, start_cluster, start_egress_counter


@pytest.mark.bug("B2")
def test_origin_sends_every_listing():
    async def get_listing():
        connection = await Connection.open(cluster, cluster.edges[0])
        _, _, body = await connection.get_response("/pool/")
        connection.close()
        return body

    with start_cluster() as cluster:
        cluster.publish_files({f"/pool/libexample{index}_1.2.3-4_amd64.deb": b"%d" % index for index in range(500)})
        listing = asyncio.run(get_listing())
        if IS_CONTROL:
            cluster.publish_files({"/pool/index.html": listing})
        start_egress_counter(cluster)
        egress_bytes, delivered_bytes, _ = measure_share(cluster, "/pool/", 20, 100)
    assert egress_bytes < 0.05 * delivered_bytes, (
        f"origin share {egress_bytes / delivered_bytes:.1%} of {delivered_bytes} bytes, for a listing of {len(listing)} bytes"
    )
