"""REP-11: an origin closes another origin's connection, with all of its transfers, after 20 cancelled requests.

Trigger: 200 requests and their cancellations arrive together, as hedged reads do after a short stall of the origin.
Expected: the next request is answered. Got: GOAWAY with ENHANCE_YOUR_CALM.
"""

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import Cluster
from regressions.support.publisher_client import PublisherConnection, create_tls_context


@pytest.mark.bug("H511")
def test_cancelled_reads_close_connection():
    with Cluster(origin_count=2) as cluster:
        connection = PublisherConnection(cluster.origins[0], create_tls_context(cluster.origins[1]["config"]))
        for _ in range(5 if IS_CONTROL else 200):
            connection.state.reset_stream(connection.start_request("/origin/publishing/clocks"))
        status, _ = connection.call_route("clocks", b"", prefix="/origin/publishing/")
    assert status == 200
