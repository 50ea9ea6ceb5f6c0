"""A side effect of H110's fix: `splitkey proxy` discards bodies that it has read ahead, and downloads them again.

Trigger: apt fetches ten packages of 1,900 KiB over a link of 1 Mbit/s, so some responses wait for over 90 s.
Expected: the link carries each package about once. The argument is the link's send buffer in KiB, which adds to the
proxy's receive window. With --control, apt connects to the edge over the same link.
"""

import contextlib
import hashlib
import subprocess

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL
from regressions.support.cluster import KIB, Cluster, create_content
from regressions.support.programs import start_splitkey_proxy
from regressions.support.shared_link import SharedLink

BYTES_PER_SECOND, TIMEOUT_SECONDS = 125_000, 160


@pytest.mark.bug("H121", "2048")
def test_proxy_discards_read_ahead():
    with Cluster() as cluster:
        files = {f"{index}.deb": create_content(index, 1900 * KIB) for index in range(10)}
        cluster.publish_files(files)
        link_port = SharedLink(
            cluster.edges[0]["port"], BYTES_PER_SECOND, send_buffer_size=int(ARGUMENTS[0]) * KIB
        ).port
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
