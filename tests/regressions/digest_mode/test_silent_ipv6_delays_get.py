"""DIG-11: on a network that drops IPv6, `get` waits 8 s for each IPv6 address that it tries first.

Trigger: the site's name has four IPv6 addresses, whose packets are dropped, and one working IPv4 address.
Expected: every run takes under 6 s, as with curl. Got: four of five runs take 8 to 32 s.
--control rejects the IPv6 connections at once.
"""

import concurrent.futures
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import BINARY
from regressions.support.programs import run_text_program
from regressions.support.traffic import apply_rules

IPV6_ADDRESSES = [f"fd00::{index}" for index in range(1, 5)]
RUN_COUNT, MAX_SECONDS = 10, 6


@pytest.mark.bug("H647")
def test_silent_ipv6_delays_get(deployed_cluster):
    cluster, port = deployed_cluster, deployed_cluster.edges[0]["port"]
    for address in IPV6_ADDRESSES:
        run_text_program("ip", "address", "add", address, "dev", "lo", "nodad", check=True)
    verdict = "reject with tcp reset" if IS_CONTROL else "drop"
    apply_rules(
        f"table ip6 faults {{ chain input {{ type filter hook input priority 0; tcp dport {port} {verdict}; }}; }}"
    )
    hosts_path = cluster.directory / "hosts"
    hosts_path.write_text("".join(f"{address} localhost\n" for address in [*IPV6_ADDRESSES, "127.0.0.1"]))
    run_text_program("mount", "--bind", hosts_path, "/etc/hosts", check=True)

    def measure_download_time(_):
        start_time, url = time.monotonic(), f"https://localhost:{port}/hello.txt"
        result = run_text_program(BINARY, "get", "--cacert", cluster.ca_certificate, "--output", "-", url)
        require_condition(result.returncode == 0 and "hello" in result.stdout, result.stdout)
        return round(time.monotonic() - start_time, 1)

    with concurrent.futures.ThreadPoolExecutor(RUN_COUNT) as executor:
        durations = sorted(executor.map(measure_download_time, range(RUN_COUNT)))
    assert max(durations) < MAX_SECONDS, f"the runs took {durations} s"
