"""A running download of a taken-down file is reset when its origin pauses for 8 s. --control omits the pause, --no-takedown the takedown."""

import signal
import sys
import time

from core_helpers import IS_CONTROL, find_serving_origin, signal_node
from harness import MIB, Cluster, SlowDownload, create_content, report_result, require_condition

content = create_content("image", 130 * MIB)
with Cluster(3, 1, ["workers=1"], ["relay.workers=1"]) as cluster:
    cluster.publish_files({"image.iso": content})
    download = SlowDownload(cluster, cluster.edges[0], "/image.iso", content, bytes_per_second=200_000)
    time.sleep(11)
    origin = find_serving_origin(cluster)
    require_condition(cluster.sum_metrics(origin, "origin_(open_)?connections$") == 1, "no origin has the connection")
    if "--no-takedown" not in sys.argv:
        result = cluster.run_command("takedown", "/image.iso", "--yes")
        require_condition(result.returncode == 0, result.output)
    time.sleep(2)
    if not IS_CONTROL:
        signal_node(cluster, origin, signal.SIGSTOP)
    time.sleep(8)
    signal_node(cluster, origin, signal.SIGCONT)
    time.sleep(1)
    outcome = download.finish_download()
    errors = [cluster.get_metrics(node, "connection_errors") for node in cluster.origins]
report_result(outcome == "ok", f"download: {outcome}; connection errors by origin: {errors}")
