"""H242: an edge closes the connections of a link that has lost three packets in a row, although the origin answers
on other connections.

Trigger: the origin's packets on the relay link are dropped for LOSS_SECONDS, so that the link stays
silent until the retransmission at 1.4 s.
Expected: no request fails. Got: the edge closed its connections after 1.3 s.
The case is manual because a busy machine can prolong the loss. --control drops nothing.
"""

import re
import subprocess
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import Cluster, create_content, find_serving_origin
from regressions.support.http_client import BackgroundLoad
from regressions.support.slow_origins import filter_packets, get_link_port
from regressions.support.waiting import wait_until

LOSS_SECONDS, CONNECTION_COUNT = 1.1, 32


def find_busiest_link(cluster, origin):
    """Returns the edge's port of the connection on which it has received the most segments from `origin`."""
    [pid] = cluster.list_pids(cluster.edges[0])
    command = ["ss", "-HOtinp", "state", "established", f"dport = :{get_link_port(origin)}"]
    output = subprocess.run(command, check=True, capture_output=True, text=True).stdout
    links = re.findall(rf":(\d+) +\S+ +users:.*pid={pid},.* data_segs_in:(\d+)", output)
    return max(links, key=lambda link: int(link[1]))[0]


@pytest.mark.manual
@pytest.mark.bug("H242")
def test_lost_retransmissions_close_connections():
    files = {f"/{index}": create_content(index, 20_000) for index in range(8)}
    with Cluster(
        origin_count=2, origin_settings=["concentrate_load=true"], edge_settings=["relay.workers=1"]
    ) as cluster:
        cluster.publish_files(files)
        load = BackgroundLoad(cluster, cluster.edges, files, CONNECTION_COUNT, interval=0.02, range_fraction=0)
        require_condition(wait_until(lambda: load.outcomes["ok"] > 2000, 60), "the clients are served")
        origin = find_serving_origin(cluster)
        rule = f"tcp sport {get_link_port(origin)} tcp dport {find_busiest_link(cluster, origin)} drop;"
        with filter_packets("" if IS_CONTROL else rule):
            time.sleep(LOSS_SECONDS)
        time.sleep(4)
        outcomes, max_latency = load.stop_load()
    assert list(outcomes) == ["ok"], f"outcomes: {outcomes}"
    require_condition(IS_CONTROL or load.max_latency > LOSS_SECONDS, f"a relay link lost packets: {max_latency}")
