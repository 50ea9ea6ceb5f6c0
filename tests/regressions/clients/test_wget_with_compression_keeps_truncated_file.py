"""P4, W32: `wget -N --user-agent=Mozilla/5.0 --compression=auto` exits 0 with a truncated file on every later run
if it was cut in the second that Last-Modified names. It sends `Accept-Encoding: gzip`, so it is not recognized.

Expected: the whole file or a failure. Got: 304 and exit 0. --control omits `--compression`.
"""

import time

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import MIB, create_content
from regressions.support.programs import run_program
from regressions.support.tcp_proxies import TruncatingProxy
from regressions.support.wget import cut_wget_at_last_modified


@pytest.mark.bug("W40")
def test_wget_with_compression_keeps_truncated_file(cluster):
    content, proxy = create_content(1, 2 * MIB), TruncatingProxy(cluster.edges[0]["port"])
    url = f"https://localhost:{proxy.port}/image"
    command = [
        "wget",
        "-N",
        "--user-agent=Mozilla/5.0",
        "--tries=1",
        "--ca-certificate",
        cluster.ca_certificate,
        url,
    ]
    command[1:1] = [] if IS_CONTROL else ["--compression=auto"]
    path = cut_wget_at_last_modified(cluster, proxy, command, content)
    time.sleep(2)
    result = run_program(*command, cwd=cluster.directory)
    saved = path.read_bytes()
    assert result.returncode != 0 or saved == content, (
        f"wget -N exited {result.returncode} with {len(saved)} of {len(content)} bytes"
    )
