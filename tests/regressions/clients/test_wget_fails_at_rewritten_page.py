"""HTTP-4, a side effect of B85's fix: `wget -N -c` fails at a current page whose copy it has given another size.

Trigger: `--save-headers` makes the copy longer than the page. wget takes the shorter 200 for a cut response.
Expected, as in release 0.3.0: exit 0. Got: it uses up its tries, and exits with 4.
--convert uses `-k -K` at a replaced page that was published right after its modification, which gets 412 and exit 8.
--control leaves out the options that rewrite the copy.
"""

import os
import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import Cluster, write_files
from regressions.support.commands import run_checked
from regressions.support.programs import run_program


@pytest.mark.bug("B87")
@pytest.mark.bug("B87", "--convert", xfail=True, strict=False)
def test_wget_fails_at_rewritten_page():
    converts_links = "--convert" in ARGUMENTS
    options = [] if IS_CONTROL else ["-k", "-K"] if converts_links else ["--save-headers"]
    with Cluster() as cluster:
        source = cluster.directory / "source"
        if converts_links:
            cluster.publish_files({"page.html": b"old"})
        write_files(source, {"page.html": b'<a href="/file">file</a>'})
        if not converts_links:
            os.utime(source / "page.html", (time.time() - 86400,) * 2)
        run_checked(cluster, "publish", source)
        time.sleep(3)  # Last-Modified must not be in the future.
        url = f"https://localhost:{cluster.edges[0]['port']}/page.html"
        command = [
            "wget",
            "-N",
            "-c",
            *options,
            "--tries=2",
            "--ca-certificate",
            cluster.ca_certificate,
            "--no-proxy",
            url,
        ]
        results = [run_program(*command, cwd=cluster.directory) for _ in range(2)]
        require_condition(results[0].returncode == 0, results[0].output)
    assert results[1].returncode == 0, f"the rerun exited with {results[1].returncode}"
