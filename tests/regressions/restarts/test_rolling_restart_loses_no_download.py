"""AVL-1: restarts in place of every origin and edge fail stock clients that do not retry.

Trigger: pacman, wget and apt download packages again and again over a fast link, a slow link and a link with a round trip of
600 ms, while three origins and the edge restart in turn.
Expected: every client exits with 0. Got: 503, or a close that crossed a request which the client did not repeat.
`--control` leaves the restarts out.
"""

import collections
import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.cluster import KIB, Cluster, create_content
from regressions.support.programs import create_repository, run_client
from regressions.support.tcp_proxies import start_link

# The one-way delay, the bytes per second and the packages' sizes.
LINKS = {
    "fast": (0.002, 0, [300 * KIB] * 30),
    "slow": (0.02, 150_000, [900 * KIB, 40 * KIB, 300 * KIB, 40 * KIB]),
    "distant": (0.3, 400_000, [20 * KIB, 500 * KIB] * 3),
}
CLIENTS = ("pacman", "apt", *["wget"] * 6)


@pytest.mark.bug("H1")
def test_rolling_restart_loses_no_download():
    with Cluster(origin_count=3) as cluster, ThreadPoolExecutor(len(LINKS) * len(CLIENTS)) as executor:
        urls, stop_signal = {}, threading.Event()
        for name, (delay, rate, sizes) in LINKS.items():
            cluster.publish_files(create_repository(name, [create_content(item, item[1]) for item in enumerate(sizes)]))
            urls[name] = f"https://localhost:{start_link(cluster.edges[0]['port'], delay, rate)}/{name}"

        def repeat_client(index, link, client):
            time.sleep(index / 10)
            results = []
            while not results or not stop_signal.wait(0.3):
                results.append((link, client, *run_client(cluster, client, urls[link], len(LINKS[link][2]))))
            return results

        pairs = itertools.product(LINKS, CLIENTS)
        futures = [executor.submit(repeat_client, index, *pair) for index, pair in enumerate(pairs)]
        try:
            for node in cluster.origins + cluster.edges:
                time.sleep(4)
                if not IS_CONTROL:
                    result = cluster.restart_node(node)
                    require_condition(result.returncode == 0, result.output)
                    log_line(f"{node['name']} restarted in {result.duration} s")
        finally:
            stop_signal.set()
        results = [result for future in futures for result in future.result()]
    failures = [result for result in results if result[2]]
    print(*collections.Counter(failures).items(), sep="\n")
    assert not failures, (
        f"{len(failures)} of {len(results)} runs failed: {dict(collections.Counter(result[:2] for result in failures))}"
    )
