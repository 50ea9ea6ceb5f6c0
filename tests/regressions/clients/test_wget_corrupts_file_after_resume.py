"""P1: after wget has resumed one download, it exits 0 and saves the next file with HTTP framing in it.

Trigger: a cut makes wget request a range. A chunked 206 has `Content-Range`, so wget stops before the last chunk, and takes
that for the start of an HTTP/0.9 response to its next request.
wget 1.20 gets chunks with any `--user-agent`: set WGET to its path and WGET_AGENT to `Mozilla/5.0`. Later releases need a
library's agent.
Expected: the published bytes.

--control leaves out the cut, and uses a connection per file, which avoids W56.
"""

import os

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, Cluster, create_content
from regressions.support.programs import run_program
from regressions.support.tcp_proxies import TruncatingProxy


@pytest.mark.bug("W58")
def test_wget_corrupts_file_after_resume():
    FILES = {"image": create_content(0, 2 * MIB), "package": create_content(1, 100_000)}

    with Cluster() as cluster:
        cluster.publish_files(FILES)
        proxy = TruncatingProxy(cluster.edges[0]["port"])
        proxy.schedule_cuts(MIB, cut_count=0 if IS_CONTROL else 1)
        command = [
            os.environ.get("WGET", "wget"),
            "--no-proxy",
            "--timeout=5",
            "--ca-certificate",
            cluster.ca_certificate,
        ]
        command += ["--user-agent", os.environ.get("WGET_AGENT", "Java/17"), *["--no-http-keep-alive"] * IS_CONTROL]
        result = run_program(
            *command, *(f"https://localhost:{proxy.port}/{name}" for name in FILES), cwd=cluster.directory
        )
        require_condition(proxy.cut_count == 0, "the download was not cut")
        saved = {name: (cluster.directory / name).read_bytes() for name in FILES}
    wrong_files = {name: content[:24] for name, content in saved.items() if content != FILES[name]}
    assert result.returncode == 0 and not wrong_files, f"wget exited {result.returncode}; wrong: {wrong_files}"
