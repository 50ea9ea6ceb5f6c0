"""PUB-24, REP-1, REP-15: beside a large publish, a distant origin refuses requests for other paths.

Trigger: three near origins, and two that are 180 ms away behind a link with 0.5% loss. A large tree is published and then
replaced, while a second publisher keeps replacing one index. Clients request that index and an old file through both sides.
Expected: every request gets 200, and no index is older than the last confirmed one.
Got: the distant origins answered 503 until they had the large publish's entries.

--no-regions names no region, so that the distant origins use majority barriers. --million publishes 1,000,000 paths instead
of 60,000, and also limits the waits for the old file. --alone leaves out the second publisher, and --control the large one.
"""

import collections
import http.client
import os
import re
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import write_files
from regressions.support.consensus import DeployedConsensusCluster
from regressions.support.distant_link import assign_regions, elect_near_leader, start_distant_link
from regressions.support.waiting import wait_until

HAS_REGIONS, IS_MILLION = "--no-regions" not in ARGUMENTS, "--million" in ARGUMENTS
DIRECTORY_COUNT, FILES_PER_DIRECTORY = (100 if IS_MILLION else 6), 10_000
MAX_DURATION = 0.25


def write_tree(directory, version):
    shutil.rmtree(directory, ignore_errors=True)
    for directory_index in range(DIRECTORY_COUNT):
        subdirectory = directory / str(directory_index)
        write_files(subdirectory, {"content": b"%d" % version})
        for index in range(FILES_PER_DIRECTORY - 1):
            os.link(f"{subdirectory}/content", f"{subdirectory}/libexample-{index}_1.2.3-4_amd64.deb")


def publish_directory(cluster, config, directory, prefix, *options):
    result = cluster.run_command("publish", directory, "--prefix", prefix, *options, config=config, timeout=600)
    require_condition(result.returncode == 0, result.output[-500:])
    return round(result.duration, 1)


def publish_index(cluster, config, confirmed):
    """`confirmed` has the duration of each confirmed version."""
    write_files(cluster.directory / "small", {"index": b"%d" % (len(confirmed) + 1)})
    confirmed.append(publish_directory(cluster, config, cluster.directory / "small", "/small"))


def request_until_stopped(cluster, edge, path, confirmed, stop_event):
    connection = http.client.HTTPSConnection("localhost", edge["port"], context=cluster.tls_context, timeout=30)
    outcomes, durations = collections.Counter(), []
    while not stop_event.wait(0.02):
        min_version, start_time = len(confirmed), time.monotonic()
        connection.request("GET", path)
        response = connection.getresponse()
        body = response.read()
        durations.append(time.monotonic() - start_time)
        is_stale = response.status == 200 and path == "/small/index" and int(body) < min_version
        outcomes["stale" if is_stale else response.status] += 1
    return dict(outcomes), sorted(durations)


@pytest.mark.manual
@pytest.mark.bug("H621")
@pytest.mark.bug("H621", "--no-regions")
@pytest.mark.bug("H621", "--million", "--alone")
@pytest.mark.bug("H1240", "--million", xfail=True, strict=False)
def test_large_publish_beside_small_ones():
    start_distant_link(0.18, 0.005)
    with DeployedConsensusCluster(5, 2) as cluster, ThreadPoolExecutor(5) as executor:
        near_origins, distant_origins = cluster.origins[:3], cluster.origins[3:]
        assign_regions(cluster, {"eu": near_origins, "asia": distant_origins})
        for origin in [] if HAS_REGIONS else cluster.origins:
            path = Path(origin["config"])
            path.write_text(re.sub(r"(?m)^region = .*\n", "", path.read_text()))
        cluster.restart_origins()
        edges = dict(zip(("near", "distant"), cluster.edges))
        cluster.attach_edge(edges["near"], near_origins[:1])
        cluster.attach_edge(edges["distant"], distant_origins[:1])
        elect_near_leader(cluster, distant_origins)
        has_groups = wait_until(lambda: len(cluster.list_origins()["read_groups"]) == 2 * HAS_REGIONS, 20)
        require_condition(has_groups, "the read groups are not as configured")
        config, confirmed, stop_event = cluster.create_admin_config(near_origins), [], threading.Event()
        publish_index(cluster, config, confirmed)

        def publish_indexes():
            while "--alone" not in ARGUMENTS and not stop_event.wait(0.2):
                publish_index(cluster, config, confirmed)

        clients = {
            (side, path): executor.submit(request_until_stopped, cluster, edge, path, confirmed, stop_event)
            for side, edge in edges.items()
            for path in ("/hello.txt", "/small/index")
        }
        publisher = executor.submit(publish_indexes)
        try:
            for version in () if IS_CONTROL else (1, 2):
                write_tree(cluster.directory / "tree", version)
                print(f"version {version}: {publish_directory(cluster, config, cluster.directory / 'tree', '/big')} s")
            time.sleep(3)
        finally:
            stop_event.set()
        publisher.result()
        results = {key: client.result() for key, client in clients.items()}
    print(
        f"{len(confirmed)} small publishes: median {sorted(confirmed)[len(confirmed) // 2]} s, max {max(confirmed)} s"
    )
    for key, (outcomes, durations) in results.items():
        percentiles = [round(1000 * durations[int(rank * (len(durations) - 1))]) for rank in (0.5, 0.99, 1)]
        print(f"{key}: {outcomes}; median, p99 and max {percentiles} ms")
    assert all(outcomes.keys() == {200} for outcomes, _ in results.values())
    assert not IS_MILLION or all(results[side, "/hello.txt"][1][-1] < MAX_DURATION for side in edges)
