"""P5: edges take further copies from origins whose network is congested, which slows every download.

Trigger: the path from each of three origins carries 16 Mbit/s, far below its uplink cap. Eight edges fill 12 cold files at once.
Expected: at most MAX_COPY_COUNT copies leave the origins. Got: 1.8 to 2.9, because readers hedged after 2 s without a chunk.
--control leaves the paths unlimited.
"""

import itertools
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.cluster import MIB, DeployedCluster, create_content
from regressions.support.http_client import fetch_path
from regressions.support.traffic import get_egress_bytes, get_link_port, start_egress_counter

FILES = {f"/{index}": create_content(index, 4 * MIB) for index in range(12)}
MAX_COPY_COUNT = 1.7


def limit_origin_rates(cluster):
    commands = ["qdisc add dev lo root handle 1: htb"]
    for index, origin in enumerate(cluster.origins, 1):
        selector = f"match ip sport {get_link_port(origin)} 0xffff"
        commands += [
            f"class add dev lo parent 1: classid 1:{index} htb rate 16mbit quantum 60000",
            f"qdisc add dev lo parent 1:{index} bfifo limit 200000",
            f"filter add dev lo parent 1: prio 1 protocol ip u32 {selector} flowid 1:{index}",
        ]
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500"], check=True)
    subprocess.run(["tc", "-batch", "-"], input="\n".join(commands), text=True, check=True)


@pytest.mark.manual
@pytest.mark.bug("B1431")
def test_congested_origins_send_extra_copies():
    with DeployedCluster(origin_count=3, edge_count=8, region_count=2) as cluster:

        def check_download(request):
            path, edge = request
            return fetch_path(cluster, path, edge=edge, timeout=90)[2] == FILES[path]

        cluster.publish_files(FILES)
        # The edges first learn their distances and the round trips of an idle network.
        time.sleep(6)
        if not IS_CONTROL:
            limit_origin_rates(cluster)
        start_egress_counter(cluster)
        requests = list(itertools.product(FILES, cluster.edges))
        with ThreadPoolExecutor(len(requests)) as executor:
            require_condition(all(executor.map(check_download, requests)), "a download failed")
        copy_count = get_egress_bytes() / sum(map(len, FILES.values()))
    log_line(f"{copy_count:.2f} copies")
    assert copy_count <= MAX_COPY_COUNT
