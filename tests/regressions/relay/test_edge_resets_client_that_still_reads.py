"""HTTP-10: the edge's 60 s timeout "for a client that reads nothing" resets a client that never stops reading.

Trigger: a download runs fast for 3 MiB and then slows to 3 kB/s, read in 500-byte steps, for 80 s.
Expected: it completes, because TCP acknowledges new bytes every few seconds.
Got: a reset after 60 s. Only a `write` counts as progress, and the socket is not writable again until
256 KiB of its 512 KiB of unsent bytes have drained.
`--control` slows to 10 kB/s.
"""

import socket
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from regressions.support.case import IS_CONTROL, log_line
from regressions.support.cluster import KIB, MIB, Cluster, create_content

BYTES_PER_SECOND, SLOW_SECONDS, CLIENT_COUNT = 10_000 if IS_CONTROL else 3000, 80, 8


@pytest.mark.manual
def test_edge_resets_client_that_still_reads():
    CONTENT = create_content("file", 8 * MIB)

    def run_download(cluster, fast_length):
        """Returns a description of the cut, or None."""
        tcp_socket = socket.socket()
        # With these options, the receive window reopens after a few kilobytes, as behind a slow link.
        tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16 * KIB)
        tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1460)
        tcp_socket.settimeout(30)
        tcp_socket.connect(("127.0.0.1", cluster.edges[0]["port"]))
        with (
            cluster.tls_context.wrap_socket(tcp_socket, server_hostname="localhost") as client,
            client.makefile("rb") as stream,
        ):
            client.sendall(b"GET /file HTTP/1.1\r\nHost: localhost\r\n\r\n")
            while stream.readline().strip():
                pass
            body, start_time = bytearray(stream.read(fast_length)), time.monotonic()
            try:
                while time.monotonic() < start_time + SLOW_SECONDS and (data := stream.read1(500)):
                    body += data
                    time.sleep(len(data) / BYTES_PER_SECOND)
                body += stream.read(len(CONTENT) - len(body))
            except OSError as error:
                log_line(repr(error))
            if body != CONTENT:
                return f"cut after reading {len(body) - fast_length} bytes in the last {time.monotonic() - start_time:.0f} s"

    with Cluster() as cluster, ThreadPoolExecutor(CLIENT_COUNT) as executor:
        cluster.publish_files({"/file": CONTENT})
        errors = list(
            filter(
                None, executor.map(lambda index: run_download(cluster, 3 * MIB + index * 32 * KIB), range(CLIENT_COUNT))
            )
        )
        log_line(cluster.get_metrics(cluster.edges[0], "timed_out"))
    assert not errors, f"{len(errors)} of {CLIENT_COUNT} reading clients were cut {errors[:1]}"
