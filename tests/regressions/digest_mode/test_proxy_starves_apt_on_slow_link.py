"""DIG-1, DIG-7: on a slow, healthy link, apt times out through `splitkey proxy` and succeeds without it.

Trigger: apt fetches ten packages through the proxy over a link of 128 kbit/s that its connections share equally.
Expected: the first package arrives steadily. Got: the proxy reads all ten at once, so the first 64 KiB of
the one that apt waits for take 40 s. apt gives up after 30 s, and each retry starts from nothing.
With --control, apt connects to the edge over the same link.
"""

import contextlib
import hashlib
import subprocess

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import KIB, Cluster, create_content
from regressions.support.programs import start_splitkey_proxy
from regressions.support.shared_link import SharedLink

BYTES_PER_SECOND, TIMEOUT_SECONDS = 16_000, 100


@pytest.mark.bug("H109")
def test_proxy_starves_apt_on_slow_link():
    with Cluster() as cluster:
        files = {f"{index}.deb": create_content(index, 200 * KIB) for index in range(12)}
        cluster.publish_files(files)
        link_port = SharedLink(cluster.edges[0]["port"], BYTES_PER_SECOND).port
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
    failure_count = sum(line.startswith(("Ign:", "Err:")) for line in lines)
    assert failure_count == 0, (
        f"apt had {failure_count} failed attempts and {byte_count} bytes after {TIMEOUT_SECONDS} s"
    )
