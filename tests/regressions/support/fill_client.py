"""A minimal client of `splitkey-fill/1` (docs/protocol.md) that uses an edge's credential."""

import contextlib
import socket
import ssl
from pathlib import Path

from regressions.support.cluster import KIB, MIB
from regressions.support.traffic import get_link_port

STATUS_KIND = 255


def encode_integer(value):
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_integer(value >> 7)


class FillConnection:
    def __init__(self, edge, node):
        directory, context = Path(edge["config"]).parent, ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.load_verify_locations(directory / "cluster-ca.pem")
        context.load_cert_chain(directory / "edge.pem", directory / "edge.key")
        context.set_alpn_protocols(["splitkey-fill/1"])
        self.socket, self.output, input_buffer, self.request_count = (
            socket.socket(),
            ssl.MemoryBIO(),
            ssl.MemoryBIO(),
            0,
        )
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 * KIB)
        self.socket.settimeout(10)
        self.socket.connect(("127.0.0.1", get_link_port(node)))
        self.session = context.wrap_bio(
            input_buffer, self.output, server_hostname=f"{node['name']}.{node['role']}.splitkey.invalid"
        )
        while True:
            try:
                self.session.do_handshake()
                break
            except ssl.SSLWantReadError:
                self.socket.sendall(self.output.read())
                if not input_buffer.write(self.socket.recv(64 * KIB)):
                    raise ConnectionResetError("the node closed the connection in the handshake") from None
        self.socket.sendall(self.output.read())

    def request_segments(self, blob_hash, blob_size, indexes):
        messages = []
        for index in indexes:
            self.request_count += 1
            integers = (blob_size, index, index * 2 * MIB, min(blob_size, (index + 1) * 2 * MIB))
            message = (
                encode_integer(self.request_count)
                + b"\1\0"
                + blob_hash
                + b"".join(map(encode_integer, integers))
                + b"\0\0\0"
            )
            messages.append(bytes([len(message)]) + message)
        self.session.write(b"".join(messages))
        self.socket.sendall(self.output.read())

    def is_response_content(self):
        """Reads the first response's header, which is not encrypted. Returns False if it announces a status."""
        return self.socket.recv(8, socket.MSG_WAITALL)[4] != STATUS_KIND


def is_refused(peer, edge):
    with contextlib.suppress(OSError), FillConnection(peer, edge).socket as stream:
        stream.settimeout(1)
        try:
            while stream.recv(4096):
                pass
        except TimeoutError:
            return False
    return True
