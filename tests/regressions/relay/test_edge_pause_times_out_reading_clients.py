"""After a pause of 62 s, an edge resets clients that have read all that it sent. --control pauses it for 40 s."""

import signal
import time

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import MIB, Cluster, create_content, signal_node
from regressions.support.http_client import SlowDownload


@pytest.mark.bug("H36")
def test_edge_pause_times_out_reading_clients():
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
    assert set(outcomes) == {"ok"}, f"downloads: {outcomes}; {counts}"
