"""PUB-24, SEC-10: an origin bounds what one publisher's uploads make it hold.

Trigger: a publisher sends a pack header of 4 GiB, and then keeps 1,024 uploads open and starts one more.
Expected: both are refused at once with the limit.
Got: neither has a limit, and the last upload waits for a thread.

--control declares a small header and keeps 8 uploads open, so nothing is refused.
"""

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.publisher_client import PublisherConnection, create_publisher_context
from regressions.support.waiting import wait_until


@pytest.mark.bug("H6")
def test_upload_limits(cluster):
    EMPTY_PACK = (1).to_bytes(4, "little") + b"\0"

    origin, tls_context = cluster.origins[0], create_publisher_context(cluster, "/other")

    def upload_pack(body):
        return PublisherConnection(origin, tls_context).call_route("upload", body)

    status, reply = upload_pack(EMPTY_PACK if IS_CONTROL else b"\xff" * 4)
    if status != (200 if IS_CONTROL else 422):
        pytest.fail(f"the header got {status} {reply!r}")
    connections = [PublisherConnection(origin, tls_context) for _ in range(8)]
    for connection in connections:
        for _ in range(1 if IS_CONTROL else 129):
            connection.start_request("/admin/publishing/upload")
        connection.flush_output()
    if IS_CONTROL:
        assert upload_pack(EMPTY_PACK)[0] == 200, "an upload beside 8 others"
        return

    def is_limit_reached():
        # A probe may have displaced one of the open uploads.
        connections[0].start_request("/admin/publishing/upload")
        connections[0].flush_output()
        return b"already has 1024 transfers" in upload_pack(EMPTY_PACK)[1]

    is_refused = bool(wait_until(is_limit_reached, 30, 0.5))
    assert is_refused, f"the upload past the limit was refused: {is_refused}"
