"""X21 remains: a replaced edge process exits without reporting the end of its last download.

Trigger: one slow download; the edge and then the sole origin restart in place; the download completes.
Expected: the origin drops the descriptor, with its MAC key and pin, within seconds. Got: it keeps it for 10 minutes.
--control does not restart the edge.
"""

import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, create_content
from regressions.support.http_client import SlowDownload
from regressions.support.waiting import wait_until


@pytest.mark.bug("X32")
def test_replaced_edge_leaves_descriptor(cluster):
    origin, edge, content = cluster.origins[0], cluster.edges[0], create_content("image", 130 * MIB)
    cluster.publish_files({"image": content})
    download = SlowDownload(cluster, edge, "/image", content, 2 * MIB)
    time.sleep(2)
    for node in [origin] if IS_CONTROL else [edge, origin]:
        require_condition(cluster.restart_node(node).returncode == 0, f"the restart of {node['name']} failed")
    require_condition(download.finish_download() == "ok", "the download failed")
    is_dropped = wait_until(lambda: not cluster.sum_metrics(origin, "origin_descriptors"), 20)
    assert is_dropped, f"the descriptor was dropped within 20 s of the download's end: {is_dropped}"
