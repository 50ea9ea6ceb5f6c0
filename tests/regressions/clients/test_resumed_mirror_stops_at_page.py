"""P4, HTTP-12: a rerun of `wget -r -c` exits 0 and leaves a cut file, if an HTML file links to it.

Trigger: the page's copy is complete, so its range gets 416. wget follows its links only if that response is `text/html`.
Expected: the whole file. Release 0.3.0 fails too. With --control, nginx serves the files.
"""

import contextlib

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import Cluster, create_content, write_files
from regressions.support.programs import run_nginx, run_program
from regressions.support.tcp_proxies import TruncatingProxy


@pytest.mark.bug("W75")
def test_resumed_mirror_stops_at_page():
    CONTENT = create_content(0, 900_000)
    FILES = {"downloads.html": b'<a href="image">image</a>', "image": CONTENT}

    with Cluster() as cluster, contextlib.ExitStack() as stack:
        cluster.publish_files(FILES)
        port = cluster.edges[0]["port"]
        if IS_CONTROL:
            write_files(cluster.directory / "root", FILES)
            port = stack.enter_context(run_nginx(cluster, f"root {cluster.directory}/root;"))[0]
        proxy = TruncatingProxy(port)
        proxy.schedule_cuts(400_000)
        url = f"https://localhost:{proxy.port}/downloads.html"
        command = [
            "wget",
            "-r",
            "-c",
            "-nH",
            "--tries=1",
            "--ca-certificate",
            cluster.ca_certificate,
            "--no-proxy",
            url,
        ]
        results = [run_program(*command, cwd=cluster.directory) for _ in range(2)]
        require_condition(results[0].returncode == 4, results[0].output)
        saved = (cluster.directory / "image").read_bytes()
    assert saved == CONTENT, f"the rerun exited {results[1].returncode} with {len(saved)} of {len(CONTENT)} bytes"
