"""AVL-1, AVL-3: a replaced edge process does not learn of a new origin, so its long downloads cannot move there.

Trigger: during an image download, the edge restarts in place. The site's sole origin is then replaced as replication.md describes:
`origins add`, `origins remove`, and SIGTERM.
Expected: the download moves to the new origin and completes. Got: it stalls.

--control does not restart the edge.
"""

import time
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import MIB, create_content
from regressions.support.commands import run_checked
from regressions.support.consensus import ConsensusCluster
from regressions.support.http_client import SlowDownload


@pytest.mark.bug("H20")
def test_replaced_edge_ignores_new_origin():
    with ConsensusCluster(2, 1) as cluster:
        (old_origin, new_origin), edge, content = cluster.origins, cluster.edges[0], create_content(1, MIB) * 200
        run_checked(cluster, "origins remove", new_origin["name"])
        for node in (new_origin, edge):
            cluster.kill_node(node)
        cluster.erase_disk(new_origin)
        complete_config = Path(edge["config"]).read_text()
        cluster.delete_origin_entry(edge["config"], new_origin["name"])
        cluster.start_node(edge)
        cluster.wait_until_ready(edge)
        cluster.publish_files({"image.iso": content})
        download = SlowDownload(cluster, edge, "/image.iso", content, 200_000)
        time.sleep(3)
        if not IS_CONTROL:
            run_checked(cluster, "restart", config=edge["config"])
        time.sleep(3)
        Path(edge["config"]).write_text(complete_config)
        cluster.start_node(new_origin)
        time.sleep(1)
        run_checked(cluster, "origins add", new_origin["name"], new_origin["link_address"])
        cluster.wait_until_ready(new_origin)
        time.sleep(10)
        run_checked(cluster, "origins remove", old_origin["name"])
        cluster.stop_node(old_origin)
        outcome = download.finish_download()
    assert outcome == "ok", f"the download's outcome is {outcome!r}"
