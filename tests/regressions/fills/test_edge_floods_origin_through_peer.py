"""ADM-3, CACHE-5: an edge that asks a healthy peer for cold segments gets that peer's clients refused or stalled.

The peer fills them with its clients' priority and from its own share of the origin's uplink, so the origin takes the peer for
the flooding edge. The cap is 20 Mbit/s, over twice one edge's share of the default in a fleet of 300. A client of the peer
requests a cold package every 3 s, which is a fifth of the cap. --control sends the same requests directly to the origin.
"""

import contextlib
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import blake3
import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import KIB, MIB, Cluster, create_content
from regressions.support.fill_client import FillConnection
from regressions.support.http_client import fetch_path
from regressions.support.waiting import wait_until

SEGMENT_COUNT, PACKAGE_COUNT = 64, 6
# pacman gives up after this long without a byte.
CLIENT_TIMEOUT = 10


def discard_responses(connection):
    connection.socket.settimeout(None)
    with contextlib.suppress(OSError):
        while connection.socket.recv(MIB):
            pass


def fetch_package(cluster, index):
    time.sleep(3 * index)
    start_time = time.monotonic()
    try:
        status = fetch_path(cluster, f"/package-{index}", timeout=CLIENT_TIMEOUT)[0]
    except OSError as error:
        status = type(error).__name__
    return status, round(time.monotonic() - start_time, 1)


@pytest.mark.bug("X614", xfail=True)
def test_edge_floods_origin_through_peer():
    with Cluster(edge_count=2, origin_settings=["admission.uplink_megabits_per_second=20"]) as cluster:
        healthy_edge, flooding_edge = cluster.edges
        image = create_content("image", SEGMENT_COUNT * 2 * MIB)
        packages = {f"package-{index}": create_content(index, 1536 * KIB) for index in range(PACKAGE_COUNT)}
        cluster.publish_files({"image": image} | packages)
        # The test plays this edge. No fill depends on it, because it has left the fleet.
        cluster.kill_node(flooding_edge)
        has_left = wait_until(lambda: cluster.sum_metrics(healthy_edge, "fill_peers") == 0, 30)
        require_condition(has_left, "the healthy edge has no peer")
        connection = FillConnection(flooding_edge, cluster.origins[0] if IS_CONTROL else healthy_edge)
        threading.Thread(target=discard_responses, args=(connection,), daemon=True).start()
        connection.request_segments(blake3.blake3(image).digest(), len(image), range(SEGMENT_COUNT))
        time.sleep(3)
        with ThreadPoolExecutor(PACKAGE_COUNT) as pool:
            results = list(pool.map(lambda index: fetch_package(cluster, index), range(PACKAGE_COUNT)))
        print("statuses and seconds:", results)
        assert all(status == 200 for status, _ in results), results
