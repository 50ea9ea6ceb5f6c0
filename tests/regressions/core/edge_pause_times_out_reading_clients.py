"""After a pause of 62 s, an edge resets clients that have read all that it sent. --control pauses it for 40 s."""

import signal
import time

from core_helpers import IS_CONTROL, signal_node
from harness import MIB, Cluster, SlowDownload, create_content, report_result

content = create_content("package", 40 * MIB)
with Cluster(1, 1, ["workers=1"], ["relay.workers=1"]) as cluster:
    cluster.publish_files({"package.deb": content})
    edge = cluster.edges[0]
    downloads = [SlowDownload(cluster, edge, "/package.deb", content, bytes_per_second=500_000) for _ in range(4)]
    time.sleep(5)
    signal_node(cluster, edge, signal.SIGSTOP)
    time.sleep(40 if IS_CONTROL else 62)
    signal_node(cluster, edge, signal.SIGCONT)
    outcomes = [download.finish_download() for download in downloads]
    counts = cluster.get_metrics(edge, "timed_out|timeout")
report_result(set(outcomes) == {"ok"}, f"downloads: {outcomes}; {counts}")
