"""Paused downloads from one address held all of `max_connections`, so every other machine timed out."""

import select
import socket

import pytest

from regressions.digest_mode.test_shared_proxy import PROXY_ADDRESS, get_status, start_proxy
from regressions.support.case import IS_CONTROL
from regressions.support.cluster import MIB, create_content
from regressions.support.waiting import measure_wait_time


@pytest.mark.bug("H200")
def test_one_machine_leaves_connections_to_the_others(cluster):
    cluster.publish_files({"image": create_content(2, 32 * MIB)})
    port = start_proxy(cluster, "max_connections = 4")
    assert get_status(port) == 200
    if IS_CONTROL:
        return
    sockets = [socket.create_connection((PROXY_ADDRESS, port), 30, ("127.0.0.2", 0)) for _ in range(9)]
    for connection in sockets[:8]:
        connection.sendall(b"GET /image HTTP/1.1\r\nHost: localhost\r\n\r\n")
    measure_wait_time(lambda: len(select.select(sockets[:8], [], [], 0)[0]) >= 3, 30)
    assert get_status(port) == 200
    assert sockets.pop().recv(1) == b"", "a connection beyond twice max_connections must be closed"
    served_sockets = select.select(sockets, [], [], 0)[0]
    assert len(served_sockets) == 3
    served_sockets[0].close()
    waiting_sockets = [connection for connection in sockets if connection not in served_sockets]
    assert select.select(waiting_sockets, [], [], 30)[0][0].recv(12) == b"HTTP/1.1 200"
