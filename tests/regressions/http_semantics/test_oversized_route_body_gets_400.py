"""SEC-11: a body over a route's limit gets 400 instead of 413 if the request has no Content-Length. --control sends that field."""

import socket
import ssl
from pathlib import Path

import h2.connection
import h2.events
import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import KIB

BODY = bytes(4 * KIB + 1)


@pytest.mark.bug("B20")
def test_oversized_route_body_gets_400(cluster):
    directory, context = Path(cluster.edges[0]["config"]).parent, ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.load_cert_chain(directory / "edge.pem", directory / "edge.key")
    context.set_alpn_protocols(["splitkey-http/1"])
    stream = context.wrap_socket(socket.create_connection(cluster.origins[0]["link_address"].rsplit(":", 1), 15))
    connection, responses = h2.connection.H2Connection(), []
    connection.initiate_connection()
    headers = [(":method", "POST"), (":scheme", "https"), (":authority", "node"), (":path", "/edge/heartbeat")]
    connection.send_headers(1, headers + [("content-length", str(len(BODY)))] * IS_CONTROL)
    connection.send_data(1, BODY, end_stream=True)
    stream.sendall(connection.data_to_send())
    while not responses:
        require_condition(data := stream.recv(64 * KIB), "the connection closed without a response")
        responses = [event for event in connection.receive_data(data) if isinstance(event, h2.events.ResponseReceived)]
    status = int(dict(responses[0].headers)[b":status"])
    assert status == 413, f"a body of {len(BODY)} bytes got {status}"
