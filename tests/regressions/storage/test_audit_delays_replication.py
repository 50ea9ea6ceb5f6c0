"""PUB-20, AVL-1: an origin stores no blob while its audit deletes many, and answers 503 for confirmed files.

Trigger: an audit on one of three origins deletes 6,000 blobs. A file is published meanwhile, and clients request it.
That origin's disk needs 10 ms for each unlink (strace), in the control too. It runs under SCHED_BATCH, so that a woken
thread does not preempt the audit, as on a machine with idle cores.
Expected: every request is served.
Got: that origin answers 503 blob_unavailable after 5 s.

--control leaves the audit nothing to delete. --default-scheduler omits SCHED_BATCH.
"""

import collections
import os
from pathlib import Path

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import KIB, Cluster, create_content, start_wrapped_node, write_files
from regressions.support.http_client import fetch_responses
from regressions.support.waiting import measure_wait_time

SLOW_UNLINK = ["strace", "-fqq", "--seccomp-bpf", "-o/dev/null", "--trace=unlink", "--inject=unlink:delay_exit=10ms"]
SCHEDULER = [] if "--default-scheduler" in ARGUMENTS else ["chrt", "--batch", "0"]
BLOB_COUNT, PUBLISH_COUNT, REQUEST_COUNT = 6000, 3, 60


@pytest.mark.bug("H82")
def test_audit_delays_replication():
    with Cluster(origin_count=3, origin_settings=["publishing.audit_interval=2s"]) as cluster:
        origin = cluster.origins[0]
        cluster.kill_node(origin)
        shard = Path(origin["data_directory"]) / "blobs/00"
        if not IS_CONTROL:
            write_files(shard, {f"00{index:062x}-1": b"0" for index in range(BLOB_COUNT)})
        start_wrapped_node(cluster, origin, SCHEDULER + SLOW_UNLINK)
        cluster.wait_until_ready(origin)

        def is_serving():
            fetch_responses(cluster, ["/hello.txt"] * REQUEST_COUNT)
            return cluster.sum_metrics(origin, "responses_total") > 0

        require_condition(
            measure_wait_time(is_serving, 30, interval=0.02) is not None,
            "the edge sends requests to the restarted origin",
        )
        require_condition(
            measure_wait_time(lambda: len(os.listdir(shard)) < BLOB_COUNT, 30, interval=0.02) is not None,
            "an audit starts",
        )
        outcomes, durations = collections.Counter(), []
        for version in range(PUBLISH_COUNT):
            content = create_content(version, 4 * KIB)
            durations.append(cluster.publish_files({"file": content}).duration)
            responses = fetch_responses(cluster, ["/file"] * REQUEST_COUNT)
            outcomes.update("ok" if body == content else f"{status} {body[24:66]!r}" for status, body in responses)
        assert set(outcomes) == {"ok"}, f"responses: {dict(outcomes)}; seconds for each publish: {durations}"
