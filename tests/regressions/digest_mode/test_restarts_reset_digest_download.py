"""AVL-1, DIG-8: restarts in place of an origin and an edge invalidate a fresh digest token, and the download is lost.

Trigger: `splitkey proxy` has a response's manifest. Its connection for the content is delayed (for less than its 8 s timeout) while
the origin and the edge restart in place and a publish replaces the file.
Expected: the token works for 60 s, and the response completes. Got: a reset at 0 bytes.

--control has the same delay and publish, without the restarts.
"""

import http.client
import socket
import threading
import time

import pytest

from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.cluster import MIB, create_content
from regressions.support.commands import run_checked
from regressions.support.consensus import ConsensusCluster
from regressions.support.programs import start_splitkey_proxy
from regressions.support.tcp_proxies import StallingProxy


class ContentDelayProxy(StallingProxy):
    has_content_connection, is_released = threading.Event(), threading.Event()

    def serve_connection(self, client):
        if b"splitkey-blob/1" in client.recv(4096, socket.MSG_PEEK):
            self.has_content_connection.set()
            self.is_released.wait()
        super().serve_connection(client)


@pytest.mark.bug("H19")
def test_restarts_reset_digest_download():
    with ConsensusCluster() as cluster:
        edge, content = cluster.edges[0], create_content(1, 4 * MIB)
        cluster.publish_files({"Packages.xz": content})
        delay_proxy = ContentDelayProxy(edge["port"])
        port = start_splitkey_proxy(cluster, f"localhost:{edge['port']}", "--edge", f"127.0.0.1:{delay_proxy.port}")
        client = http.client.HTTPConnection("127.0.0.1", port, timeout=60)
        client.request("GET", "/Packages.xz")
        response, start_time = client.getresponse(), time.monotonic()
        require_condition(
            response.status == 200 and delay_proxy.has_content_connection.wait(5), "the response did not start"
        )
        for node in [] if IS_CONTROL else cluster.origins + cluster.edges:
            run_checked(cluster, "restart", config=node["config"])
        cluster.publish_files({"Packages.xz": create_content(2, 4 * MIB)})
        time.sleep(max(0, start_time + 3 - time.monotonic()))
        require_condition(time.monotonic() - start_time < 7, "the restarts outlasted the stall timeout")
        delay_proxy.is_released.set()
        try:
            outcome = "ok" if response.read() == content else "another body"
        except (OSError, http.client.HTTPException) as error:
            outcome = repr(error)
        log_line((cluster.directory / "proxy.log").read_text()[-400:])
    assert outcome == "ok", f"the download's outcome is {outcome}"
