"""apt takes one round trip per package through `splitkey proxy`, so pipelining gains nothing.

digest-mode.md: "The proxy starts up to 16 pipelined requests of a connection at once."
Trigger: 100 packages of 20 kB over a round trip of 150 ms. The proxy revalidates each finished response at its turn,
one after another. Release 0.3.0 takes a quarter of the time. With `--control`, apt connects to the edge over the same link.
"""

import hashlib
import time

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import Cluster, create_content, find_free_port
from regressions.support.programs import run_text_program, start_splitkey_proxy
from regressions.support.tcp_proxies import start_delay_proxy

PACKAGE_COUNT, ROUND_TRIP_SECONDS = 100, 0.15


def measure_apt_seconds(is_direct):
    with Cluster() as cluster:
        files = {f"{index}.deb": create_content(index, 20_000) for index in range(PACKAGE_COUNT)}
        cluster.publish_files(files)
        link_port = find_free_port()
        start_delay_proxy(link_port, cluster.edges[0]["port"], ROUND_TRIP_SECONDS / 2)
        proxy_port = start_splitkey_proxy(cluster, "--edge", f"127.0.0.1:{link_port}", "localhost")
        url = f"https://localhost:{link_port}" if is_direct else f"http://127.0.0.1:{proxy_port}"
        command = [
            "/usr/lib/apt/apt-helper",
            "-oAPT::Sandbox::User=root",
            f"-oAcquire::https::CaInfo={cluster.ca_certificate}",
        ]
        command += ["-oAcquire::http::Proxy=DIRECT", "-oAcquire::https::Proxy=DIRECT", "download-file"]
        for name, content in files.items():
            command += [f"{url}/{name}", cluster.directory / name, f"SHA256:{hashlib.sha256(content).hexdigest()}"]
        start_time = time.monotonic()
        run_text_program(*command, check=True)
        return time.monotonic() - start_time


@pytest.mark.bug("H131")
def test_proxy_serializes_pipeline():
    duration = measure_apt_seconds(is_direct=IS_CONTROL)
    round_trip_count = duration / ROUND_TRIP_SECONDS / PACKAGE_COUNT
    assert round_trip_count < 0.7, f"apt took {duration:.1f} s, or {round_trip_count:.2f} round trips per package"


@pytest.mark.manual
@pytest.mark.bug("H131", xfail=True, strict=False)
def test_proxy_doubles_pipeline_duration():
    """The open part: at apt's default pipeline depth, the proxy takes twice as long as a direct download."""
    direct_seconds, seconds = measure_apt_seconds(is_direct=True), measure_apt_seconds(is_direct=IS_CONTROL)
    assert seconds < 1.4 * direct_seconds, f"apt took {seconds:.1f} s, against {direct_seconds:.1f} s directly"
