"""SEC-10, AVL-7: no input from a client ends a node.

The operator redirects a published directory to its canonical URL and omits `host`, so the redirect also matches there.
Trigger: `wget -c` continues a partial copy of a file in that directory. `--control` has no partial copy.
Expected: wget gives up after 20 redirects, and other paths are served. Got: each of its retries aborts one origin.
"""

import time
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, Cluster, create_content, write_files
from regressions.support.commands import run_settings_command
from regressions.support.http_client import fetch_when_available
from regressions.support.programs import run_text_program


@pytest.mark.bug("X50")
def test_wget_resume_at_redirect_loop():
    with Cluster(origin_count=3) as cluster:
        content = create_content(1, MIB)
        cluster.publish_files({"release/a.iso": content})
        url = f"https://localhost:{cluster.edges[0]['port']}/release"
        result = run_settings_command(cluster, f'[[location]]\nprefix = "/release"\nredirect = "{url}"\n')
        require_condition(result.returncode == 0, result.output)
        if not IS_CONTROL:
            write_files(cluster.directory, {"a.iso": content[:1000]})
        options = ["-c", "--no-proxy", "--tries=6", "--waitretry=1", "--ca-certificate", cluster.ca_certificate]
        result = run_text_program("wget", *options, f"{url}/a.iso", cwd=cluster.directory)
        time.sleep(1)
        exited_names = [origin["name"] for origin in cluster.origins if not cluster.list_pids(origin)]
        for origin in cluster.origins:
            print(*(line for line in Path(origin["log"]).read_text().splitlines() if "overflow" in line))
        status, _, _ = fetch_when_available(cluster, "/hello.txt", timeout=5)
    assert not exited_names and status == 200, (
        f"wget exits with {result.returncode}; origins that have exited: {exited_names}; /hello.txt gets {status}"
    )
