"""An edge's connection limit counts open connections.

A connection that its client had closed after a small response counted until the edge's next sweep, for up to 1 s.
So `relay.max_connections` also limited the new connections per second.
"""

import contextlib

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import Cluster, create_content
from regressions.support.http_client import get_response

MAX_CONNECTIONS = 50
REQUEST_COUNT = 400


@pytest.mark.bug("B470")
def test_sequential_connections_stay_below_the_limit() -> None:
    max_connections = 2 * REQUEST_COUNT if IS_CONTROL else MAX_CONNECTIONS
    content = create_content(1, 4096)
    with Cluster(edge_settings=[f"relay.max_connections={max_connections}"]) as cluster:
        cluster.publish_files({"package": content})
        require_condition(get_response(cluster, "/package")[2] == content, "the edge serves the file")
        response_count = 0
        for _ in range(REQUEST_COUNT):
            with contextlib.suppress(OSError):
                response_count += get_response(cluster, "/package")[2] == content
        assert response_count == REQUEST_COUNT
