"""REP-6, REP-8, P3: an automatic recovery adopts the log of an origin that was left out, and confirmed publishes are dropped.

Trigger: two origins. origin-1 fails, the operator runs `recover --without origin-1`, and publishes. Both machines then
boot together, origin-1 with its disk as it was and origin-0 before its data volume is mounted (an empty directory).
A publish of /interim runs. The operator stops origin-0, mounts the volume and starts it again.
`publishing.audit_interval` is 1 s instead of 10 min.

Expected: requests are refused while the only voter's disk is empty. With that disk back, the confirmed file is served,
or origin-0 keeps it and shows as diverged.
Got: the replaced file is served with no operator step. With the volume back, a random node ID decides which log
wins. If origin-1's does, origin-0 joins without showing as diverged, and deletes the only copy of the confirmed file.

--control mounts the volume before the first start.
"""

import os
import time
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.consensus import ConsensusCluster
from regressions.support.waiting import wait_until

OLD_CONTENT, NEW_CONTENT = b"old", b"confirmed content"


@pytest.mark.manual
def test_automatic_recovery_adopts_left_out_log():
    with ConsensusCluster(2, 1, origin_settings=["publishing.audit_interval=1s"]) as cluster:
        survivor, repaired = cluster.origins

        def has_new_blob():
            return any(Path(survivor["data_directory"], "blobs").glob(f"*/*-{len(NEW_CONTENT)}"))

        cluster.publish_files({"file": OLD_CONTENT})
        cluster.kill_node(repaired)
        time.sleep(2)
        if cluster.run_command("recover", "--without", repaired["name"]).returncode != 0:
            print("recover refused to continue with half of the voters")
            return
        log_line(cluster.publish_files({"file": NEW_CONTENT}).output)
        require_condition(has_new_blob(), "the new blob's file was not found")

        cluster.kill_node(survivor)
        volume = cluster.directory / "unmounted-volume"
        if not IS_CONTROL:
            os.rename(survivor["data_directory"], volume)
        for origin in cluster.origins:
            cluster.start_node(origin)
        first_response = cluster.fetch_until_answered("/file", 15)[:2]
        log_line(f"first start: GET /file {first_response}; roles {cluster.get_roles()}")
        is_interim_confirmed = cluster.start_publish({"interim": b"x"}, "--timeout", "3s").wait() == 0

        cluster.stop_node(survivor)
        if not IS_CONTROL:
            cluster.erase_disk(survivor)
            os.rename(volume, survivor["data_directory"])
        cluster.start_node(survivor)
        second_response = cluster.fetch_until_answered("/file", 15)[:2]
        interim_status = cluster.fetch_until_answered("/interim", 5)[0]
        is_deleted = wait_until(lambda: not has_new_blob(), 10)
        log_line(f"second start: GET /file {second_response}; roles {cluster.get_roles()}")
        assert (
            OLD_CONTENT not in (first_response[1], second_response[1])
            and not is_deleted
            and not (is_interim_confirmed and interim_status == 404)
        ), (
            f"GET /file gave {first_response} and, with the volume mounted, {second_response}; GET /interim gave {interim_status}; "
            "the blob of /file was " + ("deleted" if is_deleted else "kept")
        )
