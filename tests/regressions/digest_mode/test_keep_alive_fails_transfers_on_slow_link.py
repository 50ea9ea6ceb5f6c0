"""PUB-2, PUB-22, BAK-1: commands give up only after 20 s of failing, and a rerun resumes the upload.

Trigger: the administrator's link to healthy origins carries 0.8 Mbit/s in each direction, without loss.
Expected: `publish` and `backup` of a 4 MB file take 40 s each.
Got: the HTTP/2 PING waits behind the command's own data for over 5 s, so every attempt is aborted and starts again
from the first byte. Both commands exit 1, on every run.
"""

import contextlib
import socket
import threading
import time
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, log_line
from regressions.support.cluster import create_content, write_files
from regressions.support.fault_cluster import FaultCluster

BYTES_PER_SECOND = 500_000 if IS_CONTROL else 100_000
SEGMENT_SIZE = 1448


class RateLimiter:
    def __init__(self):
        self.lock, self.send_time = threading.Lock(), 0

    def wait_for_capacity(self, length):
        with self.lock:
            self.send_time = send_time = max(self.send_time, time.monotonic() - 0.02) + length / BYTES_PER_SECOND
        time.sleep(max(0, send_time - time.monotonic()))


def create_socket():
    """Its receive buffer is small, so that the proxy adds under 0.2 s of queueing."""
    new_socket = socket.socket()
    new_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8192)
    new_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, SEGMENT_SIZE)
    new_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return new_socket


def forward_stream(source, destination, limiter):
    with contextlib.suppress(OSError):
        while data := source.recv(2 * SEGMENT_SIZE):
            limiter.wait_for_capacity(len(data))
            destination.sendall(data)
    for stream in source, destination:
        with contextlib.suppress(OSError):
            stream.shutdown(socket.SHUT_RDWR)


def start_proxy(target_port, upload_limiter, download_limiter):
    listener = create_socket()
    listener.bind(("127.0.0.1", 0))
    listener.listen()

    def accept_connections():
        while True:
            client, server = listener.accept()[0], create_socket()
            server.connect(("127.0.0.1", target_port))
            for arguments in (client, server, upload_limiter), (server, client, download_limiter):
                threading.Thread(target=forward_stream, args=arguments, daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    return listener.getsockname()[1]


@pytest.mark.bug("H25")
def test_keep_alive_fails_transfers_on_slow_link():
    with FaultCluster(origin_count=3) as cluster:
        cluster.publish_files({"/first": create_content("first", 4_000_000)})
        config_text, limiters = Path(cluster.admin_config).read_text(), (RateLimiter(), RateLimiter())
        for origin in cluster.origins:
            proxy_port = start_proxy(int(origin["link_address"].rsplit(":", 1)[1]), *limiters)
            config_text = config_text.replace(origin["link_address"], f"127.0.0.1:{proxy_port}")
        Path(cluster.admin_config).write_text(config_text)
        write_files(cluster.directory / "publish", {"second": create_content("second", 4_000_000)})
        exit_codes = {}
        for command in "backup", "publish":
            result = cluster.run_command(command, cluster.directory / command)
            exit_codes[command] = result.returncode
            log_line(f"{command} took {result.duration} s: {result.output}")
    assert not any(exit_codes.values()), f"exit codes at {BYTES_PER_SECOND} bytes/s: {exit_codes}"
