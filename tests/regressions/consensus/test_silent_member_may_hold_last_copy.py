"""REP-7, REP-11: while a silent member may hold a file's last copy, a voter rejoins, but the member is removed only by consent.

Trigger: of five origins, one is stopped, and the others' copies of a file are truncated while they run. One of those restarts.
Expected: `origins remove` of the stopped origin fails and names `--accept-data-loss`. The restarted origin regains its vote but
is not ready. With the option, the removal succeeds, and that origin becomes ready.
Got: the first removal exits 0.

--control truncates nothing, so the first removal succeeds.
"""

import contextlib
import os
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import create_content
from regressions.support.consensus import ConsensusCluster
from regressions.support.waiting import wait_until


@pytest.mark.bug("L4")
def test_silent_member_may_hold_last_copy():
    with ConsensusCluster(5, 1, origin_settings=["workers=1"]) as cluster:
        content, (*running, stopped) = create_content("file", 100_000), cluster.origins
        cluster.publish_files({"file": content})

        def list_copies(origins):
            return [
                path for origin in origins for path in Path(origin["data_directory"]).glob(f"blobs/??/*-{len(content)}")
            ]

        require_condition(wait_until(lambda: len(list_copies(cluster.origins)) == 5, 30), "an origin lacks the file")
        cluster.stop_node(stopped)
        require_condition(cluster.find_leader(30), "no leader")
        for path in [] if IS_CONTROL else list_copies(running):
            os.truncate(path, 0)
        result = cluster.run_command("origins remove", stopped["name"])
        if IS_CONTROL or "--accept-data-loss" not in result.output:
            assert IS_CONTROL and result.returncode == 0, f"origins remove exited {result.returncode}: {result.output}"
            return

        restarted = running[0]
        cluster.stop_node(restarted)
        cluster.start_node(restarted)

        def is_voter():
            with contextlib.suppress(OSError):
                return cluster.sum_metrics(restarted, "consensus_is_voter") == 1

        has_vote = bool(wait_until(is_voter, 60))
        is_ready_early = bool(wait_until(lambda: cluster.is_ready(restarted), 3))
        result = cluster.run_command("origins remove", "--accept-data-loss", stopped["name"])
        is_ready = bool(wait_until(lambda: cluster.is_ready(restarted), 60))
    assert has_vote and not is_ready_early and result.returncode == 0 and is_ready, (
        f"voter: {has_vote}; ready before the removal: {is_ready_early}; after it: {is_ready}; {result.output}"
    )
