"""DIG-10: paused downloads from two addresses hold every connection of a shared proxy. --control has one address."""

import select
import socket

import pytest

from regressions.digest_mode.test_shared_proxy import PROXY_ADDRESS, start_proxy
from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, create_content


def send_request(port, source_address, path):
    connection = socket.create_connection((PROXY_ADDRESS, port), 30, (source_address, 0))
    connection.sendall(f"GET {path} HTTP/1.1\r\nHost: localhost\r\n\r\n".encode())
    return connection


def has_response(connection, timeout):
    return bool(select.select([connection], [], [], timeout)[0])


@pytest.mark.bug("H200")
def test_two_machines_hold_all_connections(deployed_cluster):
    deployed_cluster.publish_files({"image": create_content(2, 32 * MIB)})
    port = start_proxy(deployed_cluster, "max_connections = 4")
    addresses = ["127.0.0.2"] * 3 + ["127.0.0.3"] * (not IS_CONTROL)
    downloads = [send_request(port, address, "/image") for address in addresses]
    require_condition(all(has_response(download, 30) for download in downloads), "a download did not start")
    assert has_response(send_request(port, "127.0.0.4", "/hello.txt"), 20), "a third machine got no response in 20 s"
