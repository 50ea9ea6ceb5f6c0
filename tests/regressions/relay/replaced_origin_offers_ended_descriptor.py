"""X21 (near SEC-13): a rolling restart brings back a finished download's descriptor, with its MAC key and blob pin.

Trigger: origin 0 restarts in place during a long download, and its replaced process goes on with passthrough responses.
The long download finishes, and 25 s later origin 1 restarts.
Expected: `splitkey_origin_descriptors` stays 0. Got: the replaced process, which hears of no end, gives its copy to origin
1's new process, where it stays for up to 10 minutes.
--upgrade begins with release 0.3.0, and needs `$SPLITKEY_0_3`. --crash kills origin 0's new process and starts it again.
--control starts no passthrough response, so the replaced process exits.
"""

import os
import sys
import time

from drain_helpers import kill_successor
from fleet_helpers import IS_CONTROL, create_passthrough_context, wait_until
from harness import BINARY, MIB, Cluster, SlowDownload, create_content, report_result, require_condition

files = {"/image.iso": create_content("image", 128 * MIB), "/layer": create_content("layer", 30 * MIB)}


def count_descriptors(cluster):
    return [int(cluster.sum_metrics(origin, "origin_descriptors$")) for origin in cluster.origins]


def restart_origin(cluster, index):
    result = cluster.restart_node(cluster.origins[index])
    require_condition(result.returncode == 0, result.output)


initial_binary = os.path.abspath(os.environ["SPLITKEY_0_3"]) if "--upgrade" in sys.argv else BINARY
with Cluster(3, 1, binary=initial_binary) as cluster:
    cluster.program.unlink()
    cluster.program.symlink_to(BINARY)
    edge = cluster.edges[0]
    cluster.publish_files(files)
    download = SlowDownload(cluster, edge, "/image.iso", files["/image.iso"], 500_000)
    require_condition(
        wait_until(lambda: count_descriptors(cluster) == [1, 1, 1], 60) is not None, "the download has no descriptor"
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
    if "--crash" in sys.argv and not IS_CONTROL:
        kill_successor(cluster, cluster.origins[0], replaced_pids)
        cluster.start_node(cluster.origins[0])
        cluster.wait_until_ready(cluster.origins[0])
    restart_origin(cluster, 1)
    time.sleep(3)
    wait_until(lambda: not any(count_descriptors(cluster)), 20)
    counts, process_count = count_descriptors(cluster), len(cluster.list_pids(cluster.origins[0]))
    require_condition(IS_CONTROL or process_count == 2, "the replaced process has exited")
report_result(not any(counts), f"the origins hold {counts} descriptors")
