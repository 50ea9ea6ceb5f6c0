"""P1, HTTP-6: a `passthrough` connection omits plaintext and then continues, so the client accepts wrong bytes.

Trigger: a TLS 1.3 client sends one KeyUpdate message in two records (RFC 8446, section 5.1, allows that),
and the second record arrives later than the first, as the network or an edge can cause.
Expected: every delivered byte is right and responses are in request order, or the connection ends.
Got: whatever the origin writes between the two records is discarded, and later records verify.
  1. A body continues at a later offset of the file.
  2. `GET /a.deb` is answered with the complete 200 response of the following `GET /b.deb`.
`--control` sends the same KeyUpdate in one record, with the same delays.
"""

import time

import pytest

from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.cluster import KIB, MIB, Cluster, create_content
from regressions.support.record_client import HANDSHAKE, RecordClient

KEY_UPDATE = bytes([24, 0, 0, 1, 0])


def seal_key_update(client):
    """Returns the bytes to send before and after the delay."""
    if IS_CONTROL:
        records = client.seal_record(HANDSHAKE, KEY_UPDATE), b""
    else:
        records = client.seal_record(HANDSHAKE, KEY_UPDATE[:4]), client.seal_record(HANDSHAKE, KEY_UPDATE[4:])
    client.update_key()
    return records


@pytest.mark.bug("W1")
def test_passthrough_drops_bytes_during_key_update():
    FILES = {
        "/a.deb": create_content("a", 100 * KIB),
        "/b.deb": create_content("b", 90 * KIB),
        "/image.iso": create_content("image", 120 * MIB),
    }

    def check_body(cluster):
        client, content = RecordClient(cluster.ca_certificate, cluster.edges[0]["port"]), FILES["/image.iso"]
        client.socket.sendall(client.seal_request("/image.iso", "Connection: close\r\n"))
        require_condition(client.read_head()[0] == 200, "/image.iso is not served")
        body = client.read_plaintext(4 * MIB)
        first_record, second_record = seal_key_update(client)
        client.socket.sendall(first_record)
        client.socket.settimeout(0.005)
        body += client.read_plaintext(32 * MIB)
        client.socket.settimeout(10)
        try:
            client.socket.sendall(second_record)
        except OSError:
            pass
        body += client.read_plaintext(len(content) - len(body))
        log_line(f"body: {len(body)} of {len(content)} bytes passed TLS verification")
        require_condition(not IS_CONTROL or len(body) == len(content), "the control's download is incomplete")
        if content.startswith(body):
            return None
        offset = next(
            offset
            for offset in range(0, len(body), KIB)
            if body[offset : offset + KIB] != content[offset : offset + KIB]
        )
        return f"body offset {offset} has the bytes of file offset {content.find(body[offset : offset + KIB])}"

    def check_pipeline(cluster):
        client = RecordClient(cluster.ca_certificate, cluster.edges[0]["port"])
        request = client.seal_request("/a.deb")
        first_record, second_record = seal_key_update(client)
        client.socket.sendall(request + first_record)
        time.sleep(0.2)
        try:
            client.socket.sendall(second_record + client.seal_request("/b.deb"))
        except OSError:
            pass
        status, headers = client.read_head()
        body = client.read_plaintext(int(headers.get("content-length", 0)))
        log_line(f"pipeline: the first response has status {status} and {len(body)} bytes")
        if status != 200 or FILES["/a.deb"].startswith(body):
            return None
        return "GET /a.deb got status 200 with " + ("all of /b.deb" if body == FILES["/b.deb"] else "other bytes")

    with Cluster() as cluster:
        cluster.publish_files(FILES)
        errors = [error for error in (check_body(cluster), check_pipeline(cluster)) if error]
    assert not errors, "; ".join(errors) or "the client accepted no wrong byte"
