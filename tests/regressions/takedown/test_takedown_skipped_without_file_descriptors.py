"""PUB-15: edges delete taken-down content within about 5 s.

Trigger: an edge has no free file descriptor (EMFILE) for 8 s, during which it learns of a takedown.
Expected: it erases the content once descriptors are available again.
Got: it drops the record from its index, ignores the failed open(2), and the content stays in its cache pack.
"""

import time

import pytest

from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.cluster import create_content
from regressions.support.disks import list_packs_with
from regressions.support.fault_cluster import FaultCluster
from regressions.support.waiting import wait_until

DELETION_TIMEOUT = 40


@pytest.mark.bug("X17")
def test_takedown_skipped_without_file_descriptors():
    with FaultCluster() as cluster:
        edge, content = cluster.edges[0], create_content("leak", 100_000)

        def list_copies():
            return list_packs_with(edge, content[:4096])

        cluster.publish_files({"/leak": content})
        require_condition(
            cluster.fetch_path("/leak") == (200, content) and wait_until(list_copies, 10, interval=0.2),
            "the edge did not cache /leak",
        )
        # The edge has then opened the connection on which it polls for takedowns.
        time.sleep(12)
        with cluster.lower_soft_limit([] if IS_CONTROL else [edge], "nofile", 3):
            result = cluster.run_command("takedown", "--yes", "/leak")
            require_condition(result.returncode == 0, result.output)
            time.sleep(8)
        is_deleted = wait_until(lambda: not list_copies(), DELETION_TIMEOUT, interval=0.2)
        copies = list_copies()
        log_line("/leak:", cluster.fetch_path("/leak")[0], "/ready:", cluster.get_readiness(edge))
    assert is_deleted, (
        "the edge erased the content"
        if is_deleted
        else f"the content is still in {copies} {DELETION_TIMEOUT} s after the fault"
    )
