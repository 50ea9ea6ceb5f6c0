"""AVL-1 (H1, H77, H79): after a sole origin's restart and a publish, wget and Python get 503 for their next file.

Trigger: `wget --wait=10` and a `requests.Session` each fetch two files, 10 s apart. In between, the only origin restarts in
place, and after the restart has returned, an unrelated path is published.
Expected, as in release 0.3.0: the second file arrives, on a new connection if necessary.
Got: the replaced process keeps the idle connection open and answers 503 `no_quorum`, which neither client retries.
--control publishes nothing.
"""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import requests

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import Cluster, create_content

PAUSE_SECONDS = 10


def run_wget(cluster, url):
    options = ["--no-proxy", "-nv", f"--wait={PAUSE_SECONDS}", f"--ca-certificate={cluster.ca_certificate}"]
    command = ["wget", *options, f"{url}/first", f"{url}/second"]
    result = subprocess.run(command, cwd=cluster.directory, capture_output=True, text=True, check=False)
    return f"exit {result.returncode}" if result.returncode else "ok"


@pytest.mark.bug("H85")
def test_publish_after_restart_refuses_next_file():
    FILES = {"first": create_content(1, 100_000), "second": create_content(2, 100_000)}

    def run_session(cluster, url):
        with requests.Session() as session:
            session.trust_env, session.verify = False, cluster.ca_certificate
            session.get(f"{url}/first")
            time.sleep(PAUSE_SECONDS)
            response = session.get(f"{url}/second")
            return "ok" if response.content == FILES["second"] else f"{response.status_code} {response.text[:80]}"

    with Cluster() as cluster, ThreadPoolExecutor() as executor:
        cluster.publish_files(FILES)
        url = f"https://localhost:{cluster.edges[0]['port']}"
        futures = {
            "wget": executor.submit(run_wget, cluster, url),
            "requests": executor.submit(run_session, cluster, url),
        }
        time.sleep(1)
        result = cluster.restart_node(cluster.origins[0])
        require_condition(result.returncode == 0, result.output)
        time.sleep(2)
        if not IS_CONTROL:
            cluster.publish_files({"unrelated": b"new\n"})
        outcomes = {client: future.result() for client, future in futures.items()}
    assert set(outcomes.values()) == {"ok"}, f"outcomes: {outcomes}"
