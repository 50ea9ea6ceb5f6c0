"""PUB-15, PUB-20: one blob file that cannot be deleted stops an origin's later takedowns, garbage collection and repair.

Trigger: one bit flips in the ext4 inode of one blob file on one of three origins. That file is taken down, so unlink fails with
EBADMSG. Then another, intact file is taken down, and a third file's blob vanishes. `audit_interval` is 2 s.
Expected: the second file's content is deleted within 1 s, and an audit has the third one repaired.
Got: each round of takedowns and each audit stops at the first error, so neither happens.

--control omits the flipped bit. Needs root and debugfs.
"""

import time
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.cluster import MIB, Cluster, create_content
from regressions.support.disks import get_blob_path, use_loop_disks
from regressions.support.waiting import measure_wait_time


@pytest.mark.bug("H16")
def test_undeletable_blob_blocks_takedowns_and_audits():
    with (
        Cluster(origin_count=3, origin_settings=("publishing.audit_interval=2s",)) as cluster,
        use_loop_disks(cluster, cluster.origins[2:], 320 * MIB) as (disk,),
    ):
        origin = cluster.origins[2]
        # An audit proceeds in the order of the hashes.
        files = dict(
            zip(
                ("/damaged", "/leaked", "/vanished"),
                sorted(
                    (create_content(index, MIB) for index in range(10, 13)),
                    key=lambda content: get_blob_path(origin, content),
                ),
            )
        )
        blob_paths = {path: get_blob_path(origin, content) for path, content in files.items()}
        cluster.publish_files(files)
        require_condition(
            measure_wait_time(lambda: all(map(Path.exists, blob_paths.values())), 20, interval=0.02) is not None,
            "the origin has the files",
        )
        cluster.kill_node(origin)
        IS_CONTROL or disk.corrupt_inode(blob_paths["/damaged"])
        cluster.start_node(origin)
        cluster.wait_until_ready(origin)
        time.sleep(8)
        log_line(
            "splitkey_origin_missing_blobs after several audits and scrubs:",
            cluster.sum_metrics(origin, "origin_missing_blobs"),
        )
        for path in ("/damaged", "/leaked"):
            result = cluster.run_command("takedown", path)
            require_condition(result.returncode == 0, result.output)
            time.sleep(1)
        blob_paths["/vanished"].unlink()
        measure_wait_time(
            lambda: not blob_paths["/leaked"].exists() and blob_paths["/vanished"].exists(), 60, interval=0.02
        )
        is_deleted, is_repaired = not blob_paths["/leaked"].exists(), blob_paths["/vanished"].exists()
        assert is_deleted and is_repaired, (
            f"the intact taken-down file is deleted: {is_deleted}; the vanished blob is repaired: {is_repaired}"
        )
