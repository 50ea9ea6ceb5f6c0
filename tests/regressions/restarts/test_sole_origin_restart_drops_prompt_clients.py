"""AVL-1, EXC-34: a sole origin's restart in place drops connections without a response, although their clients are prompt.

Trigger: `restart` of a sole origin while clients connect over loopback and send their request at once.
Expected: "A site with one or two origins answers 503 for a moment" (docs/operations.md), which `curl --retry` repeats.
Got: curl exits with 35 or 52 at once. The known issue H1 covers only a first request that takes over 2 s.

--control leaves the restarts out.
"""

import collections
import os
import re
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, log_line
from regressions.support.cluster import Cluster
from regressions.support.commands import run_checked

CLIENT_COUNT, RESTART_COUNT = 6, 10


@pytest.mark.bug("H79")
def test_sole_origin_restart_drops_prompt_clients():
    with Cluster() as cluster, ThreadPoolExecutor(CLIENT_COUNT) as executor:
        url, stop_signal = f"https://localhost:{cluster.edges[0]['port']}/hello.txt", threading.Event()
        command = [
            "curl",
            "-4sSf",
            "--noproxy",
            "*",
            "--retry",
            "5",
            "--cacert",
            cluster.ca_certificate,
            "-o",
            os.devnull,
        ]

        def run_client():
            results = []
            while not stop_signal.wait(0.02):
                start_time = time.monotonic()
                results.append((subprocess.run([*command, url], check=False).returncode, time.monotonic() - start_time))
            return results

        clients = [executor.submit(run_client) for _ in range(CLIENT_COUNT)]
        try:
            for _ in range(RESTART_COUNT):
                if not IS_CONTROL:
                    run_checked(cluster, "restart", config=cluster.origins[0]["config"])
                time.sleep(2)
        finally:
            stop_signal.set()
        results = [result for client in clients for result in client.result()]
        log_line(cluster.get_metrics(cluster.edges[0], "closed_connections"))
        log_line(cluster.get_metrics(cluster.origins[0], "refusals|errors"))
        for node in cluster.origins + cluster.edges:
            log_line(*re.findall(r".*(?:WARN|ERROR|panicked).*\n", Path(node["log"]).read_text()))
    exit_codes = collections.Counter(exit_code for exit_code, _ in results)
    log_line(
        "longest failed run in seconds:", max((duration for exit_code, duration in results if exit_code), default=0)
    )
    assert set(exit_codes) == {0}, f"curl's exit codes: {dict(exit_codes)}"
