"""P4 (W79), a side effect of B87's fix: a rerun of `wget -m -c -k -K` exits with 0 and keeps a cut file.

Trigger: the first run's download is cut, so `-k` makes its link absolute, and the copy of the page is longer than the page.
Expected: the rerun completes the file. Got: 304 for the page, after which wget follows no link.
--control leaves out `-k -K`.
"""

import os
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import create_content, write_files
from regressions.support.commands import run_checked
from regressions.support.programs import run_program
from regressions.support.tcp_proxies import TruncatingProxy


@pytest.mark.bug("W80")
def test_converted_mirror_stops_at_page(cluster):
    content = create_content("file", 900_000)
    files = {"page.html": b'<a href="file.bin">file</a>', "file.bin": content}
    source = cluster.directory / "source"
    write_files(source, files)
    for name in files:
        os.utime(source / name, (time.time() - 86400,) * 2)
    run_checked(cluster, "publish", source)
    time.sleep(3)  # Last-Modified must not be in the future.
    proxy = TruncatingProxy(cluster.edges[0]["port"])
    options = ["-m", "-c", "-nH", "--tries=1", "--no-proxy", *([] if IS_CONTROL else ["-k", "-K"])]
    url = f"https://localhost:{proxy.port}/page.html"
    command = ["wget", *options, "--ca-certificate", cluster.ca_certificate, url]
    proxy.schedule_cuts(300_000)
    first_result = run_program(*command, cwd=cluster.directory)
    require_condition(first_result.returncode != 0, first_result.output)
    result = run_program(*command, cwd=cluster.directory)
    saved = (cluster.directory / "file.bin").read_bytes()
    assert saved == content, f"the rerun exited {result.returncode} with {len(saved)} of {len(content)} bytes"
