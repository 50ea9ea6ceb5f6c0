"""REP-15, PUB-24: a large publish stalls every request of a distant region, and with slight packet loss refuses them.

Trigger: five origins with default settings, in two regions that are 180 ms apart; the leader is in the larger one. The
edge uses an origin of the other, and a client requests one old file. 30,000 new files are published below another
prefix. With --loss, the link loses 0.5% of its packets.
Expected: "a request waits for the majority only while its own path, the settings or takedowns change", so it takes a
few ms.
Got: the region acknowledges the commit's Prepare before it has the staged batches, and all its requests wait for those:
about 1 s, and with --loss they get 503, in some runs for over a minute.

--control publishes 100 files over the same link.
"""

import collections
import http.client
import threading
import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import write_files
from regressions.support.consensus import ConsensusCluster
from regressions.support.distant_link import assign_regions, elect_near_leader, start_distant_link
from regressions.support.waiting import wait_until

MAX_DURATION = 0.5


def request_until_stopped(cluster, results, stop_event):
    connection = http.client.HTTPSConnection("localhost", cluster.edges[0]["port"], context=cluster.tls_context)
    while not stop_event.wait(0.02):
        start_time = time.monotonic()
        connection.request("GET", "/hello.txt")
        response = connection.getresponse()
        response.read()
        results.append((response.status, time.monotonic() - start_time))


@pytest.mark.bug("H621")
@pytest.mark.bug("H621", "--loss")
def test_large_publish_stalls_distant_region():
    start_distant_link(0.18, 0.005 if "--loss" in ARGUMENTS else 0)
    with ConsensusCluster(5, 1) as cluster:
        near_origins, distant_origins = cluster.origins[:3], cluster.origins[3:]
        assign_regions(cluster, {"eu": near_origins, "asia": distant_origins})
        cluster.restart_origins()
        cluster.attach_edge(cluster.edges[0], distant_origins[:1])
        elect_near_leader(cluster, distant_origins)
        require_condition(wait_until(lambda: len(cluster.list_origins()["read_groups"]) == 2, 20), "no read groups")
        directory, config = cluster.directory / "source", cluster.create_admin_config(near_origins)
        file_count = 100 if IS_CONTROL else 30_000
        paths = (f"pool/{index // 8}/libexample-package-{index}_1.2.3-4_amd64.deb" for index in range(file_count))
        write_files(directory, dict.fromkeys(paths, b"hello\n"))
        results, stop_event = [], threading.Event()
        client = threading.Thread(target=request_until_stopped, args=(cluster, results, stop_event), daemon=True)
        client.start()
        for index in range(2):
            time.sleep(3)
            result = cluster.run_command("publish", directory, "--prefix", f"/archive-{index}", config=config)
            require_condition(result.returncode == 0, result.output)
        time.sleep(10)
        require_condition(client.is_alive(), "the client has failed")
        stop_event.set()
        client.join()
        statuses = collections.Counter(status for status, _ in results)
        durations = [round(duration, 2) for _, duration in results if duration > MAX_DURATION]
        print(f"statuses {dict(statuses)}; requests over {MAX_DURATION} s: {durations}")
        assert set(statuses) == {200}, f"statuses of an unchanged file: {dict(statuses)}; long requests: {durations}"
        assert "--loss" in ARGUMENTS or not durations, f"requests for an unchanged file took {durations} s"
