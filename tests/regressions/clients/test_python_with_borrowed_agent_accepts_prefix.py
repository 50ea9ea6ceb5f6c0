"""HTTP-3, P4: Python's urllib exits 0 with a prefix if its `User-Agent` starts like another client's. Release 0.3.0 is right.

Trigger: a program sets `User-Agent` to that of Wget or curl, as scripts do to pass filters, or is nodeenv, whose own
starts with "node". The connection closes once, 1 MiB into a file of 4 MiB.
Expected: chunked framing, and so a failure. Got: `Content-Length`, and exit 0 with a prefix.
`--control` sends a `User-Agent` that resembles no other client's.
"""

import os
import sys

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, create_content
from regressions.support.programs import run_program
from regressions.support.tcp_proxies import TruncatingProxy

PYTHON_SOURCE = """
import shutil, sys, urllib.request
request = urllib.request.Request(sys.argv[2], headers={"User-Agent": sys.argv[1]})
with open("output", "wb") as file:
    shutil.copyfileobj(urllib.request.urlopen(request), file)
"""
USER_AGENTS = ["Wget/1.21.3", "curl/7.88.1", "nodeenv/1.9.1 (https://github.com/ekalinin/nodeenv/)"]


@pytest.mark.bug("W30")
def test_python_with_borrowed_agent_accepts_prefix(cluster):
    failures = []
    content, proxy = create_content(1, 4 * MIB), TruncatingProxy(cluster.edges[0]["port"])
    cluster.publish_files({"image.iso": content})
    environment = {**os.environ, "SSL_CERT_FILE": cluster.ca_certificate}
    for user_agent in ["tool/1"] if IS_CONTROL else USER_AGENTS:
        proxy.schedule_cuts(MIB)
        command = [sys.executable, "-c", PYTHON_SOURCE, user_agent, f"https://localhost:{proxy.port}/image.iso"]
        exit_code = run_program(*command, cwd=cluster.directory, env=environment).returncode
        require_condition(proxy.cut_count == 0, f"the download as {user_agent} was not cut")
        saved = (cluster.directory / "output").read_bytes()
        print(f"{user_agent}: exit {exit_code} with {len(saved)} of {len(content)} bytes")
        if exit_code == 0 and saved != content:
            failures.append(user_agent)
    assert not failures, f"exit 0 with a prefix as {failures}"
