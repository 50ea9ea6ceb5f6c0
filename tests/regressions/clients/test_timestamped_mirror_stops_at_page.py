"""P4 (W75): a rerun of `wget -m -c` exits 0 and leaves a cut file, if an HTML file links to it.

Trigger: the page's copy is complete and has its date, so it gets 304, after which wget follows no link.
Expected: the whole file, as below a listing. Release 0.3.0 and nginx fail too. --no-continue leaves out `-c`.
With --control, wget has `--no-if-modified-since`, so it gets no 304.
"""

import os
import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import create_content, write_files
from regressions.support.commands import run_checked
from regressions.support.programs import run_program
from regressions.support.tcp_proxies import TruncatingProxy


@pytest.mark.bug("W79")
def test_timestamped_mirror_stops_at_page(cluster):
    CONTENT = create_content(0, 900_000)

    source = cluster.directory / "source"
    write_files(source, {"downloads.html": b'<a href="image">image</a>', "image": CONTENT})
    for path in source.iterdir():
        os.utime(path, (time.time() - 86400,) * 2)
    run_checked(cluster, "publish", source)
    proxy = TruncatingProxy(cluster.edges[0]["port"])
    proxy.schedule_cuts(400_000)
    url = f"https://localhost:{proxy.port}/downloads.html"
    command = ["wget", "-m", "-nH", "--tries=1", "--ca-certificate", cluster.ca_certificate, "--no-proxy", url]
    command += [] if "--no-continue" in ARGUMENTS else ["-c"]
    command += ["--no-if-modified-since"] if IS_CONTROL else []
    results = [run_program(*command, cwd=cluster.directory) for _ in range(2)]
    require_condition(results[0].returncode == 4, results[0].output)
    saved = (cluster.directory / "image").read_bytes()
    assert saved == CONTENT or results[1].returncode != 0, (
        f"the rerun exited {results[1].returncode} with {len(saved)} of {len(CONTENT)} bytes"
    )
