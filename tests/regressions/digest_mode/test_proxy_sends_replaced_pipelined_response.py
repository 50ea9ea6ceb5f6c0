"""P3, DIG-5: `splitkey proxy` starts a pipelined response with the old version after a confirmed publish.

Trigger: a client pipelines a package of 400 kB and an index. The package takes 1.2 s on the link to the edge, and the
index is replaced meanwhile. So the proxy has written no byte of the second response when the publish exits.
Expected, as from release 0.4.0: the new index. Got: the old one. --control runs the proxy of 0.4.0.
"""

import socket
import time

import pytest

from regressions.support import programs
from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.cluster import create_content, get_release_binary
from regressions.support.tcp_proxies import start_link

PACKAGE = create_content("package", 400_000)


@pytest.mark.bug("W608", xfail=True)
def test_proxy_sends_replaced_pipelined_response(cluster, monkeypatch):
    cluster.publish_files({"package.deb": PACKAGE, "InRelease": b"<old index>"})
    if IS_CONTROL:
        monkeypatch.setattr(programs, "BINARY", get_release_binary("SPLITKEY_0_4"))
    link_port = start_link(cluster.edges[0]["port"], bytes_per_second=330_000)
    port = programs.start_splitkey_proxy(cluster, f"https://localhost:{link_port}")
    with socket.create_connection(("127.0.0.1", port), 10) as client:
        start_time = time.monotonic()
        client.sendall(
            b"GET /package.deb HTTP/1.1\r\nHost: localhost\r\n\r\n"
            b"GET /InRelease HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n"
        )
        received = client.recv(4096)
        time.sleep(0.2)
        cluster.publish_files({"InRelease": b"<new index>"})
        confirmation_age = time.monotonic() - start_time
        while data := client.recv(65536):
            received += data
            if len(received) < len(PACKAGE):
                package_age = time.monotonic() - start_time
    log_line(f"confirmed after {confirmation_age:.2f} s; the package was incomplete after {package_age:.2f} s")
    require_condition(confirmation_age + 0.1 < package_age, "the package ended before the publish did")
    assert received.endswith(b"<new index>"), received[-300:]
