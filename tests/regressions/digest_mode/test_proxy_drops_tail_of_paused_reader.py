"""DIG-11: the proxy cuts the download of a reader that pauses for 400 s, if only the end of the body remains.

When the rest of a response fits the proxy's socket, the connection counts as idle and is closed after 30 s. The kernel gives up
the closed socket's unsent bytes a few minutes later, although the manual keeps a paused download for 30 minutes. The sizes are
just above a new socket's receive buffer. In the control, much more of each body remains.
"""

import http.client
import time

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import create_content
from regressions.support.programs import start_splitkey_proxy

PAUSE_SECONDS = 400
SIZES = [size + 3_000_000 * IS_CONTROL for size in range(110_000, 200_000, 5_000)]


def is_response_complete(connection, size):
    try:
        return connection.getresponse().read() == create_content(size, size)
    except (OSError, http.client.HTTPException):
        return False


@pytest.mark.manual
@pytest.mark.bug("H651", xfail=True)
def test_proxy_drops_tail_of_paused_reader(cluster):
    cluster.publish_files({str(size): create_content(size, size) for size in SIZES})
    port = start_splitkey_proxy(cluster, f"localhost:{cluster.edges[0]['port']}")
    connections = {size: http.client.HTTPConnection("127.0.0.1", port, timeout=30) for size in SIZES}
    for size, connection in connections.items():
        connection.request("GET", f"/{size}")
    time.sleep(PAUSE_SECONDS)
    cut_sizes = [size for size, connection in connections.items() if not is_response_complete(connection, size)]
    assert not cut_sizes
