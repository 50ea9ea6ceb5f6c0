"""AVL-1: an origin's restart in place fails clients whose first request arrives over 2 s after they connected.

Trigger: three origins restart in turn while clients connect over a link with a round trip of 1.5 s (a full queue on a slow link).
Expected: every client exits with 0. Got: the replaced process finishes the handshake and closes without a response.
Clients repeat a request only on a reused connection. `--control` leaves the restarts out.
With `--sole-origin`, the site has one origin.
"""

import collections
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import Cluster
from regressions.support.programs import create_repository, run_client
from regressions.support.tcp_proxies import start_link


@pytest.mark.bug("H1")
@pytest.mark.bug("H1", "--sole-origin")
def test_restart_drops_first_request():
    with Cluster(origin_count=1 if "--sole-origin" in ARGUMENTS else 3) as cluster, ThreadPoolExecutor(120) as executor:
        cluster.publish_files(create_repository("repository", [b"package"]))
        url = f"https://localhost:{start_link(cluster.edges[0]['port'], 0.75)}/repository"

        def run_delayed_client(index):
            time.sleep(index / 10)
            client = ("pacman", "wget", "apt", "curl")[index % 4]
            return client, *run_client(cluster, client, url, 1)

        futures = [executor.submit(run_delayed_client, index) for index in range(120)]
        for origin in [] if IS_CONTROL else cluster.origins:
            time.sleep(2)
            result = cluster.restart_node(origin)
            require_condition(result.returncode == 0, result.output)
        failures = [result for result in (future.result() for future in futures) if result[1]]
    print(*collections.Counter(failures).items(), sep="\n")
    assert not failures, (
        f"{len(failures)} of 120 clients failed: {dict(collections.Counter(result[0] for result in failures))}"
    )
