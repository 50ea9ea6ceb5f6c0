"""DNS-2, DNS-4, REP-12: one origin's full disk takes most healthy edges out of DNS.

Trigger: one of three origins has a full disk when a publish replaces `health.path`.
Expected: edges stay in DNS. Each reaches two healthy origins, and none is worse than another.
Got: the full origin answers 503 after 5 s, so its probes time out at 3 s and count against the edges.
For over 30 s they leave DNS at random, down to one or two of twelve.
With --control, the disk has room.
"""

import os
import shutil
import subprocess
import time

import pytest

from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.cluster import MIB, Cluster
from regressions.support.steering import DnsServer, assign_edge_addresses
from regressions.support.waiting import measure_wait_time

EDGE_COUNT = 12


@pytest.mark.bug("H101")
def test_full_origin_removes_edges_from_dns():
    with Cluster(origin_count=3, edge_count=EDGE_COUNT, edge_settings=["relay.workers=1"]) as cluster:
        origin = cluster.origins[2]
        data_directory = origin["data_directory"]
        cluster.kill_node(origin)
        saved_directory = shutil.copytree(data_directory, cluster.directory / "saved")
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200M", "tmpfs", data_directory], check=True)
        shutil.copytree(saved_directory, data_directory, dirs_exist_ok=True)
        cluster.start_node(origin)
        cluster.wait_until_ready(origin)
        assign_edge_addresses(cluster)
        server, counts = DnsServer(cluster).start_server(), []

        def count_edges():
            counts.append(sum(edge["in_dns"] for edge in server.list_edges()))
            return counts[-1]

        measure_wait_time(server.list_addresses, 30)
        require_condition(
            measure_wait_time(lambda: count_edges() == EDGE_COUNT, 30) is not None, "an edge is not in DNS"
        )
        time.sleep(3)
        if not IS_CONTROL:
            with open(f"{data_directory}/filler", "wb") as filler:
                os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(data_directory).free - 10 * MIB)
        cluster.publish_files({"hello.txt": b"new version\n" * 200})
        counts.clear()
        measure_wait_time(lambda: count_edges() < 0, 30, 0.5)
        log_line("edges in DNS, by 0.5 s:", *counts)
    assert min(counts) > EDGE_COUNT // 2, f"the minimum was {min(counts)} of {EDGE_COUNT} edges in DNS"
