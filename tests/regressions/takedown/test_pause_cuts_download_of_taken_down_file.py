"""A running download of a taken-down file is reset when its origin pauses for 8 s. --control omits the pause, --no-takedown the takedown."""

import signal
import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import MIB, Cluster, create_content, find_serving_origin, signal_node
from regressions.support.http_client import SlowDownload


@pytest.mark.bug("H35")
def test_pause_cuts_download_of_taken_down_file():
    content = create_content("image", 130 * MIB)
    with Cluster(3, 1, ["workers=1"], ["relay.workers=1"]) as cluster:
        cluster.publish_files({"image.iso": content})
        download = SlowDownload(cluster, cluster.edges[0], "/image.iso", content, bytes_per_second=200_000)
        time.sleep(11)
        origin = find_serving_origin(cluster)
        require_condition(
            cluster.sum_metrics(origin, "origin_(open_)?connections$") == 1, "no origin has the connection"
        )
        if "--no-takedown" not in ARGUMENTS:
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
    assert outcome == "ok", f"download: {outcome}; connection errors by origin: {errors}"
