"""PUB-15: after a restart in place, an origin keeps taken-down content for an hour after its last response.

Trigger, with default settings: one download of a file is in progress while its origin restarts in place. The download finishes and
the replaced process exits. Then the operator runs `splitkey takedown` on the file.
Expected: every origin deletes the content within a second, since no response or lease refers to it.
Got: the restarted origin still has the blob on its disk 30 s later. Its inherited pin lasts for `drain_timeout`.
`--control` restarts the origin after the download has finished.
"""

import time
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, Cluster, create_content
from regressions.support.http_client import SlowDownload


def wait_until(predicate, timeout):
    deadline = time.monotonic() + timeout
    while not predicate() and time.monotonic() < deadline:
        time.sleep(0.5)
    return predicate()


@pytest.mark.manual
def test_takedown_keeps_content_after_restart_in_place():
    CONTENT = create_content(1, 20 * MIB)

    def list_copies(cluster):
        copies = []
        for origin in cluster.origins:
            for path in Path(origin["data_directory"]).rglob("*"):
                try:
                    if CONTENT[1000:1064] in path.read_bytes():
                        copies.append(str(path.relative_to(cluster.directory)))
                except OSError:
                    pass
        return copies

    with Cluster(origin_count=3) as cluster:
        cluster.publish_files({"leak.tar": CONTENT})
        download = SlowDownload(cluster, cluster.edges[0], "/leak.tar", CONTENT)
        time.sleep(1.5)
        home = max(cluster.origins, key=lambda origin: cluster.sum_metrics(origin, "origin_responses_total"))
        if IS_CONTROL:
            download.finish_download()
            time.sleep(2)
        require_condition(cluster.restart_node(home).returncode == 0, "the restart failed")
        require_condition(download.finish_download() == "ok", "the download failed")
        require_condition(wait_until(lambda: len(cluster.list_pids(home)) == 1, 30), "the replaced process still runs")
        require_condition(
            wait_until(
                lambda: not any(cluster.sum_metrics(origin, "origin_descriptors") for origin in cluster.origins), 10
            ),
            "a descriptor remains (K20)",
        )
        require_condition(len(list_copies(cluster)) == 3, "the search does not find every origin's copy")
        require_condition(cluster.run_command("takedown", "/leak.tar").returncode == 0, "the takedown failed")
        assert wait_until(lambda: not list_copies(cluster), 30), (
            f"copies on origins after the takedown: {list_copies(cluster)}"
        )
