"""X21 (near SEC-13): a rolling restart brings back a finished download's descriptor, with its MAC key and blob pin.

Trigger: origin 0 restarts in place during a long download, and its replaced process goes on with passthrough responses.
The long download finishes, and 25 s later origin 1 restarts.
Expected: `splitkey_origin_descriptors` stays 0. Got: the replaced process, which hears of no end, gives its copy to origin
1's new process, where it stays for up to 10 minutes.
--upgrade begins with release 0.5.0, and needs `$SPLITKEY_0_5`. --crash kills origin 0's new process and starts it again.
--control starts no passthrough response, so the replaced process exits.

The bug was found with an earlier release in the place of 0.5.0.
"""

import os
import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import BINARY, MIB, Cluster, create_content, kill_successor
from regressions.support.http_client import SlowDownload, create_passthrough_context
from regressions.support.waiting import measure_wait_time


def count_descriptors(cluster):
    return [int(cluster.sum_metrics(origin, "origin_descriptors$")) for origin in cluster.origins]


def restart_origin(cluster, index):
    result = cluster.restart_node(cluster.origins[index])
    require_condition(result.returncode == 0, result.output)


@pytest.mark.bug("X36")
@pytest.mark.bug("X36", "--upgrade")
@pytest.mark.bug("X36", "--upgrade", "--crash")
def test_replaced_origin_offers_ended_descriptor():
    files = {"/image.iso": create_content("image", 128 * MIB), "/layer": create_content("layer", 30 * MIB)}

    initial_binary = os.path.abspath(os.environ["SPLITKEY_0_5"]) if "--upgrade" in ARGUMENTS else BINARY
    with Cluster(3, 1, binary=initial_binary) as cluster:
        cluster.program.unlink()
        cluster.program.symlink_to(BINARY)
        edge = cluster.edges[0]
        cluster.publish_files(files)
        download = SlowDownload(cluster, edge, "/image.iso", files["/image.iso"], 500_000)
        require_condition(
            measure_wait_time(lambda: count_descriptors(cluster) == [1, 1, 1], 60, interval=0.1) is not None,
            "the download has no descriptor",
        )
        cluster.tls_context = create_passthrough_context(cluster)
        for _ in range(0 if IS_CONTROL else 12):
            SlowDownload(cluster, edge, "/layer", files["/layer"], 50_000)
        cluster.origins.sort(key=lambda origin: -cluster.sum_metrics(origin, "origin_open_connections$"))
        replaced_pids = cluster.list_pids(cluster.origins[0])
        restart_origin(cluster, 0)
        # The download leaves the replaced process, if it began there.
        time.sleep(6)
        require_condition(download.finish_download() == "ok", "the download failed")
        time.sleep(25)
        if "--crash" in ARGUMENTS and not IS_CONTROL:
            kill_successor(cluster, cluster.origins[0], replaced_pids)
            cluster.start_node(cluster.origins[0])
            cluster.wait_until_ready(cluster.origins[0])
        restart_origin(cluster, 1)
        time.sleep(3)
        measure_wait_time(lambda: not any(count_descriptors(cluster)), 20, interval=0.1)
        counts, process_count = count_descriptors(cluster), len(cluster.list_pids(cluster.origins[0]))
        require_condition(IS_CONTROL or process_count == 2, "the replaced process has exited")
    assert not any(counts), f"the origins hold {counts} descriptors"
