"""P4, W24: after a burst of publishes, `wget -N` again keeps a file that was cut in the second of its date, and exits 0.

Trigger: 150 quick publishes take the catalog's date over 60 s ahead of the clock. A file is then written, published and cut
within one second, so that its date seems to be long before its publish.
Expected: the whole file or a failure. Got: 304 and exit 0. `--control` leaves out the burst.
"""

import os
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, create_content
from regressions.support.programs import run_program
from regressions.support.tcp_proxies import TruncatingProxy


@pytest.mark.bug("W35")
def test_wget_keeps_truncated_file_after_burst(cluster):
    content, proxy = create_content(1, 2 * MIB), TruncatingProxy(cluster.edges[0]["port"])
    for _ in range(0 if IS_CONTROL else 150):
        cluster.publish_files({"counter": os.urandom(8)})
    for index in range(10):
        path = cluster.directory / f"image-{index}"
        url = f"https://localhost:{proxy.port}/{path.name}"
        command = ["wget", "--no-hsts", "-N", "--tries=1", "--ca-certificate", cluster.ca_certificate, url]
        time.sleep(1.05 - time.time() % 1)
        start_second = int(time.time())
        cluster.publish_files({path.name: content})
        proxy.schedule_cuts(MIB)
        require_condition(run_program(*command, cwd=cluster.directory).returncode == 4, "the first run was not cut")
        if int(path.stat().st_mtime) == start_second:
            break
    else:
        require_condition(False, "no cut fell into the second of the file's modification time")
    time.sleep(2)
    exit_code, saved = run_program(*command, cwd=cluster.directory).returncode, path.read_bytes()
    assert exit_code != 0 or saved == content, f"wget -N exited {exit_code} with {len(saved)} of {len(content)} bytes"
