"""AVL-1, P1: a sole origin's restart in place closes a connection whose first request arrives after the handover.

Trigger: a client finishes its handshake, the origin restarts, and the client then sends its request.
Expected: the file. Got: a close without a response.
With --publish, the file is replaced before the request, and the old content must never be served. --may-refuse then also
accepts 503. --control leaves the restart out.
"""

import asyncio

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import Cluster
from regressions.support.http_client import CONNECTION_ERRORS, Connection


async def fetch_late(cluster):
    connection = await Connection.open(cluster, cluster.edges[0])
    # A request that has begun has `http.request_timeout` instead of a drain's idle timeout.
    connection.writer.write(b"GET /file HTTP/1.1\r\n")
    if not IS_CONTROL:
        result = cluster.restart_node(cluster.origins[0])
        require_condition(result.returncode == 0, result.output)
    if "--publish" in ARGUMENTS:
        cluster.publish_files({"file": b"new"})
    connection.writer.write(b"Host: localhost\r\n\r\n")
    try:
        status, _, body = await connection.read_response()
    except CONNECTION_ERRORS:
        return None
    return body if status == 200 else status


@pytest.mark.bug("H1")
@pytest.mark.bug("H1", "--publish", "--may-refuse")
@pytest.mark.bug("H1", "--publish", xfail=True, strict=False)
def test_sole_origin_answers_late_request():
    with Cluster(origin_settings=["http.request_timeout=2m"]) as cluster:
        cluster.publish_files({"file": b"old"})
        body = asyncio.run(fetch_late(cluster))
    expected_body = b"new" if "--publish" in ARGUMENTS else b"old"
    assert body == expected_body or (body == 503 and "--may-refuse" in ARGUMENTS), f"the client got {body}"
