"""HTTP-9: a `PUT` with a large body gets a reset instead of 405.

Trigger: Python's `http.client` sends a body of 20 MB before it reads the response.
Expected: 405, because the edge "discards input until the client closes, for at most 5 s" (protocol.md).
Got: the edge discards only the rest of the 32 KiB input window, so the client blocks and is reset after 6 s.
`--control` sends 1 kB.
"""

import http.client

import pytest

from regressions.support.case import IS_CONTROL


@pytest.mark.bug("H14")
def test_large_request_body_gets_reset(cluster):
    connection = http.client.HTTPSConnection(
        "localhost", cluster.edges[0]["port"], timeout=30, context=cluster.tls_context
    )
    try:
        connection.request("PUT", "/upload.bin", bytes(1000 if IS_CONTROL else 20_000_000))
        result = connection.getresponse().status
    except OSError as error:
        result = error
    assert result == 405, f"PUT got {result!r}"
