"""AVL-1, P1: a sole origin's restart in place closes a connection whose first request arrives after the handover.

Trigger: a client finishes its handshake, the origin restarts, and the client then sends its request.
Expected: the file. Got: a close without a response.
With --publish, the file is replaced before the request, and the old content must never be served. --may-refuse then also
accepts 503. --control leaves the restart out.
"""

import asyncio
import sys

from download_support import IS_CONTROL
from harness import CONNECTION_ERRORS, Cluster, Connection, report_result, require_condition


async def fetch_late(cluster):
    connection = await Connection.open(cluster, cluster.edges[0])
    # A request that has begun has `http.request_timeout` instead of a drain's idle timeout.
    connection.writer.write(b"GET /file HTTP/1.1\r\n")
    if not IS_CONTROL:
        result = cluster.restart_node(cluster.origins[0])
        require_condition(result.returncode == 0, result.output)
    if "--publish" in sys.argv:
        cluster.publish_files({"file": b"new"})
    connection.writer.write(b"Host: localhost\r\n\r\n")
    try:
        status, _, body = await connection.read_response()
    except CONNECTION_ERRORS:
        return None
    return body if status == 200 else status


with Cluster(origin_settings=["http.request_timeout=2m"]) as cluster:
    cluster.publish_files({"file": b"old"})
    body = asyncio.run(fetch_late(cluster))
expected_body = b"new" if "--publish" in sys.argv else b"old"
report_result(body == expected_body or (body == 503 and "--may-refuse" in sys.argv), f"the client got {body}")
