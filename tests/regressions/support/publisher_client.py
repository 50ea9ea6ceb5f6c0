"""Client of the publishing routes (docs/protocol.md): postcard messages over HTTP/2 with a publisher's credential."""

import socket
import ssl
import tomllib
from pathlib import Path

import h2.connection
import h2.events

from regressions.support.case import require_condition


def create_tls_context(config_path):
    directory, credentials = Path(config_path).parent, tomllib.loads(Path(config_path).read_text())["credentials"]
    tls_context = ssl.create_default_context(cafile=directory / credentials["ca_certificate"])
    tls_context.check_hostname = False
    tls_context.load_cert_chain(directory / credentials["certificate"], directory / credentials["private_key"])
    tls_context.set_alpn_protocols(["splitkey-http/1"])
    return tls_context


def create_publisher_context(cluster, prefix):
    """Returns a TLS context with the credential of a new publisher that may change only `prefix`."""
    result = cluster.run_command("enroll", "--role", "publisher", "--prefix", prefix, "limited-publisher")
    assert result.returncode == 0, result.output
    return create_tls_context(next((Path(cluster.admin_config).parent / "limited-publisher").glob("*.toml")))


def encode_integers(*values):
    """Returns the postcard varint of each of `values`."""
    output = bytearray()
    for value in values:
        while value >= 0x80:
            output.append(value & 0x7F | 0x80)
            value >>= 7
        output.append(value)
    return bytes(output)


def encode_bytes(value):
    return encode_integers(len(value)) + value


class PublisherConnection:
    def __init__(self, origin, tls_context):
        address = ("127.0.0.1", int(origin["link_address"].rsplit(":", 1)[1]))
        self.stream, self.state = (
            tls_context.wrap_socket(socket.create_connection(address, timeout=15)),
            h2.connection.H2Connection(),
        )
        self.state.initiate_connection()

    def start_request(self, path):
        """Queues the head of a request, and returns its stream ID."""
        stream_id = self.state.get_next_available_stream_id()
        self.state.send_headers(
            stream_id, [(":method", "POST"), (":scheme", "https"), (":authority", "node"), (":path", path)]
        )
        return stream_id

    def flush_output(self):
        self.stream.sendall(self.state.data_to_send())

    def call_route(self, name, body, prefix="/admin/publishing/"):
        """Returns the status and the body of the response. The status is None if there is no response."""
        self.state.send_data(self.start_request(prefix + name), body, end_stream=True)
        status, reply = None, b""
        try:
            self.flush_output()
            while data := self.stream.recv(65536):
                for event in self.state.receive_data(data):
                    if isinstance(event, h2.events.ResponseReceived):
                        status = int(dict(event.headers)[b":status"])
                    elif isinstance(event, h2.events.DataReceived):
                        reply += event.data
                        self.state.acknowledge_received_data(event.flow_controlled_length, event.stream_id)
                    elif isinstance(event, (h2.events.StreamEnded, h2.events.StreamReset)):
                        return status, reply
        except OSError:
            pass
        return None, b""


def renew_claim(cluster, path):
    """Creates or renews the claim with nonce 1, of `path`, which has no leading slash. It expires after 15 s."""
    request = encode_integers(0, 1) + encode_bytes(path) + encode_integers(1) + encode_bytes(path)
    connection = PublisherConnection(cluster.origins[0], create_tls_context(cluster.admin_config))
    with connection.stream:
        status, reply = connection.call_route("renew-claim", request)
    require_condition(status == 200 and reply[:2] == b"\0\1", f"the claim was not granted: {status} {reply!r}")
