"""H341: after its origin has died, apt 3 gets "unexpected eof while reading" with the end of a complete package.

The test environment has apt 2, so the client here emulates apt 3: it has its User-Agent, and calls OpenSSL's read until
that would block. `H340 --tagged` shows the same with a real apt 3 first in PATH.
Trigger: the whole response is unread in the client's receive buffer when the origin is killed, and for 10 s afterwards.
Expected: that read loop ends without an error. Got: the edge's FIN, without close_notify.
--control kills no origin. With --unanswered (H1260), the client has sent a further request, which no origin reads.
"""

import fcntl
import select
import socket
import ssl
import sys
import termios

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, log_line
from regressions.support.cluster import KIB, Cluster, create_content, find_serving_origin
from regressions.support.waiting import wait_until

REQUEST = b"GET /p.deb HTTP/1.1\r\nHost: localhost\r\nUser-Agent: Debian APT-HTTP/1.3 (3.0.3)\r\n\r\n"
READ_DELAY_SECONDS = 10


def count_unread_bytes(stream):
    return int.from_bytes(fcntl.ioctl(stream, termios.FIONREAD, bytes(4)), sys.byteorder)


def read_available_bytes(stream):
    """Returns the bytes, and the error that ended the loop unless that was close_notify or an empty buffer."""
    received = b""
    stream.setblocking(False)
    try:
        while data := stream.recv(64 * KIB):
            received += data
    except ssl.SSLWantReadError:
        pass
    except OSError as error:
        return received, error
    return received, None


@pytest.mark.bug("H341")
@pytest.mark.bug("H1260", "--unanswered", xfail=True, strict=False)
def test_late_openssl_reader_gets_eof_error():
    content = create_content(0, 30 * KIB)
    with Cluster(origin_count=3) as cluster:
        cluster.publish_files({"p.deb": content})
        cluster.tls_context.options &= ~ssl.OP_IGNORE_UNEXPECTED_EOF
        client = socket.create_connection(("127.0.0.1", cluster.edges[0]["port"]), timeout=60)
        stream = cluster.tls_context.wrap_socket(client, server_hostname="localhost", suppress_ragged_eofs=False)
        stream.sendall(REQUEST)
        wait_until(lambda: count_unread_bytes(stream) > len(content), 30)
        if not IS_CONTROL:
            cluster.kill_node(find_serving_origin(cluster))
        if "--unanswered" in ARGUMENTS:
            stream.sendall(REQUEST)
        poller = select.poll()
        poller.register(stream, select.POLLRDHUP)
        log_line("FIN received:", bool(poller.poll(READ_DELAY_SECONDS * 1000)))
        received, error = read_available_bytes(stream)
    is_complete = received.endswith(content)
    assert is_complete and error is None, f"complete response: {is_complete}; error: {error!r}"
