"""K7, OPS-1: two simultaneous `restart` commands that upgrade 0.5.0 origins end the quorum.

Trigger: of five voters one is down, and two are restarted in place at once.
Expected: one restart is refused or waits, and the site goes on serving.
Got: both proceed. Every request is then refused until the fifth origin returns.
--control runs this release on all origins from the start.

The bug was found with an earlier release in the place of 0.5.0.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from regressions.support.case import IS_CONTROL, log_line
from regressions.support.cluster import BINARY, Cluster, get_release_binary
from regressions.support.commands import install_binary
from regressions.support.http_client import fetch_when_available


@pytest.mark.bug("H8")
def test_concurrent_upgrades_end_quorum():
    with Cluster(origin_count=5, binary=BINARY if IS_CONTROL else get_release_binary("SPLITKEY_0_5")) as cluster:
        cluster.kill_node(cluster.origins[4])
        time.sleep(3)
        install_binary(cluster, BINARY)
        with ThreadPoolExecutor() as executor:
            results = list(
                executor.map(
                    lambda origin: cluster.run_command("restart", "--timeout", "20s", config=origin["config"]),
                    cluster.origins[:2],
                )
            )
        for result in results:
            log_line(result.returncode, result.output[-200:])
        status = fetch_when_available(cluster, "/hello.txt", timeout=15)[0]
    assert status == 200, f"after the restarts, a request got status {status}"
