"""OPS-4: `status` says that clients can download while the only edge is drained and has closed its listener.

Trigger: the site has no DNS server, and its drained edge gets SIGTERM during a download.
Expected: the severity `outage`. Got: `warning`, until the download has ended. --control does not drain the edge.
"""

import signal
import socket

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, Cluster, create_content, signal_node
from regressions.support.commands import get_cluster_status, run_checked
from regressions.support.http_client import start_passthrough_download
from regressions.support.waiting import wait_until


def is_listening(edge):
    with socket.socket() as client:
        return client.connect_ex(("127.0.0.1", edge["port"])) == 0


@pytest.mark.bug("B1410", xfail=True)
def test_stopping_drained_edge_counts_as_serving():
    with Cluster(edge_settings=("drain_delay=1s", "drain_timeout=10m")) as cluster:
        edge, content = cluster.edges[0], create_content(1, 20 * MIB)
        cluster.publish_files({"image.iso": content})
        download = start_passthrough_download(cluster, "/image.iso", content)
        if not IS_CONTROL:
            run_checked(cluster, "edges drain", edge["name"])
        signal_node(cluster, edge, signal.SIGTERM)
        require_condition(wait_until(lambda: not is_listening(edge), 30), "the edge still listens")
        is_reported = wait_until(lambda: get_cluster_status(cluster)["severity"] == "outage", 8)
        require_condition(download.finish_download() == "ok", download.outcome)
        assert is_reported
