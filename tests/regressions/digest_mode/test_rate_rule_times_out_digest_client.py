"""TRF-3, DIG-5: without any fault, `splitkey proxy` cuts downloads that a `bytes_per_second` rule has admitted.

The downloads of one client take turns, and an origin admits them up to a wait of 10 s. The proxy abandons a session after 8 s
without data. Its resumption is a new request at the end of the queue, which times out again or gets 429, until its retries are
used up. A shared proxy is one client, so 150 downloads at 1 MB/s suffice. The control downloads without the proxy.
"""

import subprocess
import time

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import create_content
from regressions.support.commands import run_checked
from regressions.support.programs import start_splitkey_proxy
from regressions.support.waiting import wait_until

DOWNLOAD_COUNT = 150
# curl's exit codes for a complete download, and for an HTTP error such as 429.
EXPECTED_EXIT_CODES = {0, 22}


@pytest.mark.bug("H645", xfail=True)
def test_rate_rule_times_out_digest_client(cluster):
    cluster.publish_files({"package": create_content(1, 330_000)})
    rules_path = cluster.directory / "rules.toml"
    rules_path.write_text('[[rule]]\nname = "cap"\naction = "limit"\nbytes_per_second = "1 MB"\n')
    run_checked(cluster, "rules", rules_path)
    site = f"localhost:{cluster.edges[0]['port']}"
    proxy_url = f"http://127.0.0.1:{start_splitkey_proxy(cluster, site)}"
    url = f"https://{site}/package" if IS_CONTROL else f"{proxy_url}/package"

    processes = []
    for _ in range(DOWNLOAD_COUNT):
        command = ["curl", "-fs", "--noproxy", "*", "--cacert", cluster.ca_certificate, "-o", "/dev/null", url]
        processes.append(subprocess.Popen(command))
        time.sleep(0.01)
    cluster.children.extend(processes)

    def has_verdict():
        exit_codes = {process.poll() for process in processes}
        return None not in exit_codes or exit_codes - {None} - EXPECTED_EXIT_CODES

    wait_until(has_verdict, 240, interval=0.5)
    exit_codes = {process.poll() for process in processes}
    assert exit_codes <= EXPECTED_EXIT_CODES, (cluster.directory / "proxy.log").read_text()
