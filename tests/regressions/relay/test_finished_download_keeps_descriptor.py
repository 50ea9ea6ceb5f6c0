"""Known bug K20 (near SEC-13): a finished download's descriptor, with its MAC key and blob pin, stays on every origin.

Trigger: the edge has all tags of a long download. All origins pause for a few seconds, during which it finishes.
Expected: `splitkey_origin_descriptors` returns to 0 soon after they resume.
Got: the edge sent `Detach`, and dropped its final `Attach` and `Close` because no link was usable, so the
descriptor stays until its idle timeout of 10 minutes. The script waits for 45 s.
`--control` omits the pause.
"""

import os
import signal
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, Cluster, create_content
from regressions.support.http_client import SlowDownload


def count_descriptors(cluster):
    return [int(cluster.sum_metrics(origin, "origin_descriptors$")) for origin in cluster.origins]


@pytest.mark.bug("X21")
def test_finished_download_keeps_descriptor():
    CONTENT = create_content("image", 128 * MIB)

    with Cluster(3, 1) as cluster:
        cluster.publish_files({"/image.iso": CONTENT})
        require_condition(
            SlowDownload(cluster, cluster.edges[0], "/image.iso", CONTENT).finish_download() == "ok",
            "the first download failed",
        )
        download = SlowDownload(cluster, cluster.edges[0], "/image.iso", CONTENT, 4_000_000)
        time.sleep(8)
        require_condition(count_descriptors(cluster) == [1, 1, 1], "the download has no descriptor")
        pids = [] if IS_CONTROL else [pid for origin in cluster.origins for pid in cluster.list_pids(origin)]
        [os.kill(pid, signal.SIGSTOP) for pid in pids]
        time.sleep(8)
        require_condition(download.finish_download() == "ok", "the download failed")
        time.sleep(1)
        [os.kill(pid, signal.SIGCONT) for pid in pids]
        start_time = time.monotonic()
        while any(counts := count_descriptors(cluster)) and time.monotonic() < start_time + 45:
            time.sleep(1)
        duration = time.monotonic() - start_time
    assert not any(counts), f"the origins hold {counts} descriptors {duration:.0f} s after the download finished"
