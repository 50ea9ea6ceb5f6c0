"""AVL-1: an edge resets new clients between giving up a link and the first frame on its replacement.

Trigger: the edge replaces its links, because its sole origin restarts in place, or with --new-key because it has reloaded a new key.
A proxy closes each new link after the edge's TLS handshake, which holds open an interval that otherwise lasts a round trip or less.
Expected: the old link, which still works, serves the client. Got: a reset during the handshake.

--control leaves out the restart or reload.
"""

import contextlib
import re
import shutil
import socket
from pathlib import Path

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import DeployedCluster, get_spare_port
from regressions.support.commands import restrict_edge, run_checked
from regressions.support.http_client import get_response
from regressions.support.tcp_proxies import TcpProxy
from regressions.support.waiting import wait_until


class HandshakeOnlyProxy(TcpProxy):
    """While `closes_new_connections` is set, it forwards only the ClientHello of a new connection, and the reply."""

    closes_new_connections = False

    def forward_data(self, source, destination):
        if not self.closes_new_connections or source.getpeername() == self.target:
            return super().forward_data(source, destination)
        with contextlib.suppress(OSError):
            destination.sendall(source.recv(65536))
            source.recv(65536)
            for open_socket in (source, destination):
                open_socket.shutdown(socket.SHUT_RDWR)


@pytest.mark.bug("H1060")
@pytest.mark.bug("H1060", "--new-key")
def test_edge_drops_link_before_its_replacement_works():
    with DeployedCluster(edge_settings=["relay.workers=1"]) as cluster:
        origin, edge, port = cluster.origins[0], cluster.edges[0], get_spare_port(cluster, 0)
        proxy = HandshakeOnlyProxy(port, origin["link_address"])
        cluster.edit_config(edge, re.escape(f'"{origin["link_address"]}"'), f'"127.0.0.1:{port}"')
        restrict_edge(cluster, edge, origin)
        proxy.closes_new_connections = True
        if "--new-key" in ARGUMENTS and not IS_CONTROL:
            directory = cluster.directory / "credential"
            placement = ("--region", "region-0", "--address", edge["https_address"])
            run_checked(cluster, "enroll", edge["name"], "--role=edge", *placement, "--output", directory)
            for name in ("edge.pem", "edge.key"):
                shutil.copy(directory / name, Path(edge["config"]).with_name(name))
            run_checked(cluster, "reload", config=edge["config"])
        elif not IS_CONTROL:
            run_checked(cluster, "restart", config=origin["config"])

        def has_new_link_failed():
            return re.search("(?s)replacing a relay link.*relay link is down", Path(edge["log"]).read_text())

        require_condition(IS_CONTROL or wait_until(has_new_link_failed, 30), "the edge has not replaced its link")
        try:
            status = get_response(cluster, "/hello.txt")[0]
        except OSError as error:
            status = error
    # A replaced process answers 503 after any command in the catalog.
    assert status in (200, 503)
