"""P1: without any fault, wget exits 0 and saves every second file with HTTP framing in it.

Trigger: wget gets chunks on a persistent connection. With W54's `Content-Range` it stops before the last chunk, takes
that for the start of an HTTP/0.9 response, and saves it with the next response's head and chunks.
wget 1.20 gets chunks with any `--user-agent`: set WGET to its path and WGET_AGENT to `Mozilla/5.0`. Later releases need a
library's agent.
`--timeout` only shortens the wait for the end of that response.
Expected, as before W54's fix: the published bytes.

--control leaves out `--user-agent`.
"""

import os

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import Cluster, create_content
from regressions.support.programs import run_program


@pytest.mark.bug("W56")
def test_wget_saves_next_response_head():
    FILES = {f"package-{index}": create_content(index, 100_000) for index in range(3)}

    with Cluster() as cluster:
        cluster.publish_files(FILES)
        options = [] if IS_CONTROL else ["--user-agent", os.environ.get("WGET_AGENT", "Java/17")]
        urls = [f"https://localhost:{cluster.edges[0]['port']}/{name}" for name in FILES]
        command = [os.environ.get("WGET", "wget"), "--no-proxy", "--ca-certificate", cluster.ca_certificate]
        result = run_program(*command, "--timeout=5", *options, *urls, cwd=cluster.directory)
        paths = {name: cluster.directory / name for name in FILES}
        saved = {name: path.read_bytes() if path.exists() else b"" for name, path in paths.items()}
    wrong_files = {name: content[:24] for name, content in saved.items() if content != FILES[name]}
    assert result.returncode == 0 and not wrong_files, f"wget exited {result.returncode}; wrong: {wrong_files}"
