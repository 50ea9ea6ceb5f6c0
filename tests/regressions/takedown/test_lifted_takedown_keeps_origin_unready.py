"""REP-7, AVL-7: content that a takedown has deleted does not keep a restarted origin unready.

Trigger: a takedown is lifted after the origins have deleted the content. One origin of five stops, and another restarts.
Expected: it becomes ready. Got: it waits for the stopped origin, which might hold the only copy.
--control does not lift the takedown.
"""

import blake3
import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, create_content
from regressions.support.commands import run_checked
from regressions.support.consensus import ConsensusCluster
from regressions.support.disks import get_blob_path
from regressions.support.waiting import wait_until


@pytest.mark.bug("H26")
def test_lifted_takedown_keeps_origin_unready():
    with ConsensusCluster(5, 1, ["workers=1"]) as cluster:
        content, (restarted, stopped, *_) = create_content(1, MIB), cluster.origins
        cluster.publish_files({"disputed.deb": content})
        run_checked(cluster, "takedown", "/disputed.deb")
        require_condition(
            wait_until(lambda: not any(get_blob_path(origin, content).exists() for origin in cluster.origins), 30),
            "the content was not deleted",
        )
        if not IS_CONTROL:
            run_checked(cluster, "takedown", "--lift", blake3.blake3(content).hexdigest())
        cluster.kill_node(stopped)
        cluster.kill_node(restarted)
        cluster.start_node(restarted)
        is_ready = wait_until(lambda: cluster.is_ready(restarted), 40)
    assert is_ready, f"the restarted origin is {'ready' if is_ready else 'not ready after 40 s'}"
