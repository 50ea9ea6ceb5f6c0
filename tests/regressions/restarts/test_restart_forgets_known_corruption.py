"""PUB-20: after a restart, a publish exits 0 without uploading a file that was already found corrupt on every origin.

Trigger: a bit flips in a sole origin's blob. A request finds it, and `status` advises a publish. The origin restarts in place, and
the directory is published again.
Expected: "if none has a good copy, the next publish uploads it".
Got: the finding was only in memory, so the publish uploads nothing, and the file still cannot be downloaded.

--control omits the restart. All settings are defaults.
"""

import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import create_content
from regressions.support.disks import flip_bit, get_blob_path
from regressions.support.http_client import fetch_responses
from regressions.support.waiting import measure_wait_time


@pytest.mark.bug("L5")
def test_restart_forgets_known_corruption(cluster):
    origin, content = cluster.origins[0], create_content("file", 100_000)
    cluster.publish_files({"file": content})
    flip_bit(get_blob_path(origin, content), 5)
    require_condition(fetch_responses(cluster, ["/file"])[0][0] != 200, "the origin finds the corruption")
    require_condition(
        measure_wait_time(lambda: cluster.sum_metrics(origin, "origin_missing_blobs"), 10, interval=0.02) is not None,
        "the origin reports it",
    )
    IS_CONTROL or cluster.restart_node(origin)
    time.sleep(3)
    result = cluster.publish_files({"file": content})
    status, body = fetch_responses(cluster, ["/file"])[0]
    assert body == content, f"after {result.output!r}, the file answers {status}"
