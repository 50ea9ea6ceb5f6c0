"""DIG-7: the client of `get` and `proxy` reports "no data" while a TLS record is arriving slowly.

Trigger: the link passes 2 KiB every 1.2 s, so a record of 16 KiB outlasts the stall timeout of 8 s.
Expected: the file. Got: exit 5.

`--control` passes them every 0.1 s.
"""

import contextlib
import select
import socket
import time

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import BINARY, KIB, create_content
from regressions.support.programs import run_program
from regressions.support.tcp_proxies import TruncatingProxy


class ThrottlingProxy(TruncatingProxy):
    def forward_connection(self, client):
        with client, contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", self.target_port)) as server:
            while data := (source := select.select([client, server], [], [])[0][0]).recv(2 * KIB):
                (server if source is client else client).sendall(data)
                time.sleep(len(data) / (2 * KIB) * (0.1 if IS_CONTROL else 1.2))


@pytest.mark.bug("H25")
def test_slow_record_is_taken_for_stall(cluster):
    content, port = create_content(1, 20 * KIB), ThrottlingProxy(cluster.edges[0]["port"]).port
    cluster.publish_files({"file": content})
    options = ["--output=-", "--retries=0", f"--cacert={cluster.ca_certificate}", f"--edge=127.0.0.1:{port}"]
    result = run_program(BINARY, "get", f"https://localhost:{port}/file", *options)
    assert (result.returncode, result.stdout) == (0, content), f"get exited {result.returncode}: {result.stderr}"
