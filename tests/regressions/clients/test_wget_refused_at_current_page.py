"""HTTP-4, a side effect of W79's fix: `wget -N -c` fails although its copy of a page is complete and current.

Trigger: the HTML file was replaced before the first download, so it has the resume guard.
Expected, as in release 0.3.0: exit 0. Got: 412 and exit 8 at every rerun. --control does not replace the file.
"""

import os
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import write_files
from regressions.support.commands import run_checked
from regressions.support.programs import run_program

CONTENT = b"<p>version 2</p>"


@pytest.mark.bug("B85")
def test_wget_refused_at_current_page(cluster):
    source = cluster.directory / "source"
    for content in [CONTENT] if IS_CONTROL else [b"old", CONTENT]:
        write_files(source, {"page.html": content})
        os.utime(source / "page.html", (time.time() - 86400,) * 2)
        run_checked(cluster, "publish", source)
    time.sleep(3)  # Last-Modified must not be in the future.
    url = f"https://localhost:{cluster.edges[0]['port']}/page.html"
    command = ["wget", "-N", "-c", "--tries=1", "--ca-certificate", cluster.ca_certificate, "--no-proxy", url]
    results = [run_program(*command, cwd=cluster.directory) for _ in range(2)]
    require_condition(results[0].returncode == 0, results[0].output)
    saved = (cluster.directory / "page.html").read_bytes()
    assert results[1].returncode == 0 and saved == CONTENT, f"the rerun exited {results[1].returncode} with {saved}"
