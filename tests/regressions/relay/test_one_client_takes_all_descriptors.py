"""AVL-3, ADM-3: one client address uses up its edge's room for descriptors, so that no other download there can move.

The client holds 2,400 responses with 512 ranges each, which is far within its shares of connections and memory. Another
network's download then gets no descriptor, and is cut when its origin dies 3 s later.
"""

import resource
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, Cluster, create_content
from regressions.support.http_client import SlowDownload, fetch_when_available
from regressions.support.multipart_clients import MANY_RANGES, SINGLE_RANGE, request_ranges
from regressions.support.waiting import wait_until

CONNECTION_COUNT = 2400
# The product's defaults, which `splitkey dev` changes.
ORIGIN_SETTINGS = ("concentrate_load=true", "admission.connection_memory=4GiB")
EDGE_SETTINGS = ("relay.max_connections_per_client=1024",)


def count_connections(cluster):
    return [cluster.sum_metrics(origin, "origin_(open_)?connections$") for origin in cluster.origins]


@pytest.mark.bug("X616")
def test_one_client_takes_all_descriptors():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with Cluster(origin_count=3, origin_settings=ORIGIN_SETTINGS, edge_settings=EDGE_SETTINGS) as cluster:
        files = {"package": create_content("package", 10 * MIB), "image": create_content("image", 130 * MIB)}
        cluster.publish_files(files)
        require_condition(fetch_when_available(cluster, "/package")[0] == 200, "the edge caches the package")
        ranges = SINGLE_RANGE if IS_CONTROL else MANY_RANGES
        with ThreadPoolExecutor(16) as pool:
            streams = list(
                pool.map(lambda _: request_ranges(cluster, "/package", ranges, "127.0.9.1"), range(CONNECTION_COUNT))
            )
        time.sleep(2)
        earlier_counts = count_connections(cluster)
        download = SlowDownload(cluster, cluster.edges[0], "/image", files["image"])
        require_condition(download.status == 200, f"the download's status is {download.status}")
        added_counts = [count - earlier for count, earlier in zip(count_connections(cluster), earlier_counts)]
        require_condition(sorted(added_counts) == [0, 0, 1], f"the origins' connections rose by {added_counts}")
        home = cluster.origins[added_counts.index(1)]
        time.sleep(3)
        descriptor_counts = [cluster.sum_metrics(origin, "origin_descriptors$") for origin in cluster.origins]
        print(f"{sum(map(bool, streams))} open responses; descriptors by origin: {descriptor_counts}")
        cluster.kill_node(home)
        for stream in filter(None, streams):
            stream.close()
        download.bytes_per_second = 0
        wait_until(lambda: download.outcome, 60)
        assert download.outcome == "ok"
