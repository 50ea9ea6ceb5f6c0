"""A side effect of H110's fix: `splitkey proxy` discards bodies that it has read ahead, and downloads them again.

Trigger: apt fetches ten packages of 1,900 KiB over a link of 1 Mbit/s, so some responses wait for over 90 s.
Expected: the link carries each package about once. The argument is the link's send buffer in KiB, which adds to the
proxy's receive window. With --control, apt connects to the edge over the same link.
"""

import contextlib
import hashlib
import select
import socket
import subprocess
import threading
import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL
from regressions.support.cluster import KIB, Cluster, create_content
from regressions.support.programs import start_splitkey_proxy
from regressions.support.tcp_proxies import TruncatingProxy

BYTES_PER_SECOND, TIMEOUT_SECONDS = 125_000, 160


class SharedLink(TruncatingProxy):
    """Forwards one packet of each connection in turn, like a fair queue, and loses none."""

    lock, idle_time = threading.Lock(), 0

    def forward_connection(self, client):
        client.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, int(ARGUMENTS[0]) * KIB)
        with client, contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", self.target_port)) as server:
            while data := (source := select.select([client, server], [], [])[0][0]).recv(1400):
                if source is server:
                    with self.lock:
                        due_time = self.idle_time = max(self.idle_time, time.monotonic()) + len(data) / BYTES_PER_SECOND
                    time.sleep(max(0, due_time - time.monotonic()))
                (server if source is client else client).sendall(data)


@pytest.mark.bug("H121", "2048")
def test_proxy_discards_read_ahead():
    with Cluster() as cluster:
        files = {f"{index}.deb": create_content(index, 1900 * KIB) for index in range(10)}
        cluster.publish_files(files)
        link_port = SharedLink(cluster.edges[0]["port"]).port
        proxy_port = start_splitkey_proxy(cluster, "--edge", f"127.0.0.1:{link_port}", "localhost")
        url = f"https://localhost:{link_port}" if IS_CONTROL else f"http://127.0.0.1:{proxy_port}"
        command = [
            "/usr/lib/apt/apt-helper",
            "-oAPT::Sandbox::User=root",
            f"-oAcquire::https::CaInfo={cluster.ca_certificate}",
        ]
        command += ["-oAcquire::http::Proxy=DIRECT", "-oAcquire::https::Proxy=DIRECT", "download-file"]
        for name, content in files.items():
            command += [f"{url}/{name}", cluster.directory / name, f"SHA256:{hashlib.sha256(content).hexdigest()}"]
        process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(TIMEOUT_SECONDS)
        process.terminate()
        byte_count = sum(path.stat().st_size for path in cluster.directory.glob("*.deb"))
        cluster.kill_node(cluster.edges[0])
        cluster.children[-1].kill()
        lines = process.stdout.read().splitlines()
        print(*lines, sep="\n")
    fraction = byte_count / sum(map(len, files.values()))
    assert fraction > 0.85, f"apt had {fraction:.0%} of the bytes after {TIMEOUT_SECONDS} s"
