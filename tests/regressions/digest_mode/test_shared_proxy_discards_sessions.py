"""P5, ADM-7: a shared proxy repeats handshakes, so origins send over 5% of the bytes of files above 17 kB.

The proxy runs up to 2,048 sessions but keeps only 64 idle ones. With 24 runs of apt at the documented depth of 32, it closes
sessions whenever responses arrive together, and opens new ones for the next requests. The packages have 22 kB and are cached.
The control runs two at a time, which need at most 64 sessions.
With `--share`, the case checks the share, which one revalidation for each file keeps above 5% without any handshake.
"""

import os
import shutil
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import create_content, get_spare_port, write_files
from regressions.support.programs import create_repository, start_splitkey_proxy
from regressions.support.tcp_proxies import start_delay_proxy

PACKAGE_COUNT, PACKAGE_SIZE = 300, 22_000
PARALLEL_RUN_COUNT, RUN_COUNT = (2, 12) if IS_CONTROL else (24, 48)


def download_packages(cluster, url):
    directory = Path(tempfile.mkdtemp(dir=cluster.directory))
    for name in ("etc/apt/apt.conf.d", "etc/apt/preferences.d", "var/lib/apt", "var/cache/apt"):
        (directory / name).mkdir(parents=True)
    settings = 'APT::Sandbox::User root; Acquire::http::Pipeline-Depth "32"; Acquire::Max-Pipeline-Depth "32";'
    files = {"etc/apt/sources.list": f"deb [trusted=yes] {url} ./\n", "apt.conf": f'Dir "{directory}"; {settings}\n'}
    write_files(directory, {name: text.encode() for name, text in files.items()})
    names = " ".join(f"p{index}" for index in range(PACKAGE_COUNT))
    result = subprocess.run(
        ["sh", "-c", f"apt-get -qq update --error-on=any && apt-get -qq download {names}"],
        cwd=directory,
        env={"PATH": os.environ["PATH"], "APT_CONFIG": str(directory / "apt.conf")},
        capture_output=True,
        check=False,
    )
    require_condition(result.returncode == 0, result.stderr)
    shutil.rmtree(directory)


@pytest.mark.bug("B633")
@pytest.mark.bug("B1383", "--share", xfail=True)
def test_shared_proxy_discards_sessions(cluster):
    contents = [create_content(index, PACKAGE_SIZE) for index in range(PACKAGE_COUNT)]
    cluster.publish_files(create_repository("debian", contents))
    edge_port, origin = get_spare_port(cluster, 0), cluster.origins[0]
    start_delay_proxy(edge_port, cluster.edges[0]["port"], 0.015)
    url = f"http://127.0.0.1:{start_splitkey_proxy(cluster, f'localhost:{edge_port}')}/debian"
    download_packages(cluster, url)

    patterns = ("origin_sent_bytes_total", "origin_handshakes_total")
    initial_counts = [cluster.sum_metrics(origin, pattern) for pattern in patterns]
    with ThreadPoolExecutor(PARALLEL_RUN_COUNT) as executor:
        list(executor.map(lambda _: download_packages(cluster, url), range(RUN_COUNT)))
    byte_count, handshake_count = (
        cluster.sum_metrics(origin, pattern) - count for pattern, count in zip(patterns, initial_counts, strict=True)
    )
    download_count = RUN_COUNT * PACKAGE_COUNT
    share = byte_count / (download_count * PACKAGE_SIZE)
    message = f"origin share {share:.1%}, with {handshake_count:.0f} handshakes for {download_count} downloads"
    print(message)
    if "--share" in ARGUMENTS:
        assert share < 0.05, message
    else:
        # Each of a pipeline's 32 requests can have one session for its body and one for its revalidation.
        assert handshake_count <= PARALLEL_RUN_COUNT * 32 * 2, message
