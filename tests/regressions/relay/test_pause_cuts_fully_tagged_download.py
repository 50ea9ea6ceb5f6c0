"""EXC-21, PUB-15: a fully tagged download of a taken-down file is cut when its origin pauses for 5 s.

Expected: the download finishes, and the origins then delete the file.
Got: the edge left the origin, which deleted the file before the edge had filled it. --control omits the pause.
"""

import signal
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, Cluster, create_content, find_serving_origin, signal_node
from regressions.support.disks import get_blob_path
from regressions.support.http_client import SlowDownload
from regressions.support.waiting import measure_wait_time


@pytest.mark.bug("H13")
def test_pause_cuts_fully_tagged_download():
    content = create_content("image", 130 * MIB)
    with Cluster(3, 1, ["workers=1"], ["relay.workers=1", "cache.memory_size=32MiB"]) as cluster:
        cluster.publish_files({"image.iso": content})
        download = SlowDownload(cluster, cluster.edges[0], "/image.iso", content, bytes_per_second=2_000_000)
        time.sleep(2)
        origin = find_serving_origin(cluster)
        duration = measure_wait_time(
            lambda: cluster.sum_metrics(origin, "tagged_bytes_total") >= len(content), 30, interval=0.02
        )
        require_condition(duration is not None, "the download is not fully tagged")
        download.bytes_per_second = 500_000
        result = cluster.run_command("takedown", "/image.iso", "--yes")
        require_condition(result.returncode == 0, result.output)
        if not IS_CONTROL:
            signal_node(cluster, origin, signal.SIGSTOP)
        time.sleep(5)
        signal_node(cluster, origin, signal.SIGCONT)
        time.sleep(3)
        outcome = download.finish_download()
        duration = measure_wait_time(
            lambda: not any(get_blob_path(node, content).exists() for node in cluster.origins), 20, interval=0.02
        )
    assert outcome == "ok" and duration is not None, f"download: {outcome}; seconds until the deletion: {duration}"
