"""H420: a `remove` that has lost two conflicts waits for another command's claim, for up to 10 minutes.

Trigger: a slow command keeps its claim of /pypi/malware, and a job replaces /pypi/index continuously. `remove` names both,
and is 200 ms from the origin, so its first attempts lose to the job.
Expected: it exits with 0 while that claim lasts. Got: it waited until the claim ended.
--control leaves out the job.
"""

import itertools
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.http_client import get_response
from regressions.support.publisher_client import renew_claim
from regressions.support.tcp_proxies import start_link


@pytest.mark.bug("H420")
def test_claim_blocks_removal(cluster):
    stop_event = threading.Event()

    def run_renewals():
        while not stop_event.wait(1):
            renew_claim(cluster, b"pypi/malware")

    def run_job():
        for version in itertools.count():
            if IS_CONTROL or stop_event.wait(0.02):
                return
            cluster.publish_files({"index": str(version).encode()}, "--prefix", "/pypi")

    cluster.publish_files({"malware": b"malware", "index": b"old", "kept": b"kept"}, "--prefix", "/pypi")
    address = cluster.origins[0]["link_address"]
    port = start_link(int(address.rsplit(":", 1)[1]), one_way_delay=0.1)
    distant_config = Path(cluster.admin_config).with_name("distant.toml")
    distant_config.write_text(Path(cluster.admin_config).read_text().replace(address, f"127.0.0.1:{port}"))
    renew_claim(cluster, b"pypi/malware")
    with ThreadPoolExecutor() as executor:
        jobs = [executor.submit(run_renewals), executor.submit(run_job)]
        try:
            result = cluster.run_command("remove", "/pypi/malware", "/pypi/index", config=distant_config, timeout=60)
        except subprocess.TimeoutExpired:
            pytest.fail("`remove` still waits after 60 s")
        finally:
            stop_event.set()
        for job in jobs:
            job.result()
    assert result.returncode == 0, result.output
    assert get_response(cluster, "/pypi/malware")[0] == 404
