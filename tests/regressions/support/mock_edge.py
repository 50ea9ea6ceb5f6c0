"""One relay link to an origin with an enrolled edge's credential, as docs/protocol.md specifies it."""

import contextlib
import socket
import ssl
from pathlib import Path

import h2.connection
import h2.events

from regressions.support.case import require_condition

OPEN, CLIENT_DATA, CREDIT, PING = 0x01, 0x02, 0x04, 0x06
RAW, SPLICE, CLOSE = 0x81, 0x84, 0x86


def encode_frame(kind, connection_id, payload):
    return bytes([kind]) + len(payload).to_bytes(3, "big") + connection_id.to_bytes(8, "big") + payload


class MockLink:
    def __init__(self, cluster, origin, edge):
        directory, context = Path(edge["config"]).parent, ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        context.load_cert_chain(directory / "edge.pem", directory / "edge.key")
        context.set_alpn_protocols(["splitkey-relay/1"])
        self.socket = context.wrap_socket(
            socket.create_connection(origin["link_address"].rsplit(":", 1)), server_hostname=origin["name"]
        )
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.client_context, self.sessions, self.closed_ids, self.input = cluster.tls_context, {}, set(), bytearray()

    def send_frames(self, frames):
        self.socket.settimeout(20)
        self.socket.sendall(b"".join(encode_frame(*frame) for frame in frames))

    def receive_frames(self, silence_timeout):
        """Handles frames until none has arrived for `silence_timeout` seconds."""
        self.socket.settimeout(silence_timeout)
        with contextlib.suppress(TimeoutError):
            while data := self.socket.recv(1 << 16):
                self.input += data
        while len(self.input) >= 12 and len(self.input) >= (end := 12 + int.from_bytes(self.input[1:4], "big")):
            kind, connection_id = self.input[0], int.from_bytes(self.input[4:12], "big")
            if kind == RAW:
                self.sessions[connection_id][1].write(self.input[12:end])
            elif kind == CLOSE:
                self.closed_ids.add(connection_id)
            del self.input[:end]

    def open_connections(self, count):
        """Sends Open and a ClientHello for each of `count` new connections."""
        for connection_id in range(len(self.sessions) + 1, len(self.sessions) + 1 + count):
            incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
            self.sessions[connection_id] = (
                self.client_context.wrap_bio(incoming, outgoing, server_hostname="localhost"),
                incoming,
                outgoing,
            )
            self.send_frames(
                [
                    (
                        OPEN,
                        connection_id,
                        socket.inet_pton(socket.AF_INET6, "::ffff:127.0.9.1") + connection_id.to_bytes(2, "big"),
                    )
                ]
            )
        self.advance_handshakes()

    def advance_handshakes(self):
        for connection_id, (session, _, outgoing) in self.sessions.items():
            with contextlib.suppress(ssl.SSLWantReadError):
                session.do_handshake()
            if outgoing.pending:
                self.send_frames([(CLIENT_DATA, connection_id, outgoing.read())])
        self.receive_frames(0.3)

    def send_request(self, connection_id, request):
        session, _, outgoing = self.sessions[connection_id]
        session.write(request.encode())
        self.send_frames([(CLIENT_DATA, connection_id, outgoing.read())])

    def send_credits(self, drained_length):
        self.send_frames((CREDIT, connection_id, drained_length.to_bytes(8, "big")) for connection_id in self.sessions)


def send_edge_request(origin, edge, method, path, body=b""):
    """Sends one HTTP/2 request to `origin`'s link port with `edge`'s credential. Returns the status and a body of under 64 KiB."""
    directory, context = Path(edge["config"]).parent, ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.load_cert_chain(directory / "edge.pem", directory / "edge.key")
    context.set_alpn_protocols(["splitkey-http/1"])
    with context.wrap_socket(
        socket.create_connection(origin["link_address"].rsplit(":", 1), timeout=10), server_hostname=origin["name"]
    ) as stream:
        connection, status, response_body = h2.connection.H2Connection(), None, b""
        connection.initiate_connection()
        connection.send_headers(
            1, [(":method", method), (":scheme", "https"), (":authority", origin["name"]), (":path", path)]
        )
        connection.send_data(1, body, end_stream=True)
        while True:
            stream.sendall(connection.data_to_send())
            data = stream.recv(65536)
            require_condition(data, "the origin answers")
            for event in connection.receive_data(data):
                if isinstance(event, h2.events.ResponseReceived):
                    status = int(dict(event.headers)[b":status"])
                elif isinstance(event, h2.events.DataReceived):
                    response_body += event.data
                elif isinstance(event, (h2.events.StreamEnded, h2.events.StreamReset)):
                    return status, response_body
