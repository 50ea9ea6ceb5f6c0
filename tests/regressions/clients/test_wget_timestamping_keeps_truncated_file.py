"""P4: `wget -N` exits 0 with a truncated file on every later run if it was cut in the second that Last-Modified names.

Steps: a rollback dates the file with the time of the publish; wget is cut in that second, and runs again 2 s later.
Expected: the whole file or a failure. Got: 304 and exit 0. --control cuts 2 s after that second.
"""

import time

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import MIB, create_content
from regressions.support.programs import run_program
from regressions.support.tcp_proxies import TruncatingProxy
from regressions.support.wget import cut_wget_at_last_modified


@pytest.mark.bug("W24")
def test_wget_timestamping_keeps_truncated_file(cluster):
    content, proxy = create_content(1, 2 * MIB), TruncatingProxy(cluster.edges[0]["port"])
    url = f"https://localhost:{proxy.port}/image"
    command = ["wget", "-N", "--tries=1", "--ca-certificate", cluster.ca_certificate, url]
    path = cut_wget_at_last_modified(cluster, proxy, command, content, delay_seconds=2 * IS_CONTROL)
    time.sleep(2)
    result = run_program(*command, cwd=cluster.directory)
    saved = path.read_bytes()
    assert result.returncode != 0 or saved == content, (
        f"wget -N exited {result.returncode} with {len(saved)} of {len(content)} bytes"
    )
