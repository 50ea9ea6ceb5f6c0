"""PUB-15, PUB-20: what `e2fsck` repairs stays in NAME.damaged-TIME, where the origin never looks again.

Trigger: one bit flips in an inode of a stopped origin. The origin starts; the operator follows its advice to check the file
system, and starts it again. Each argument selects a case; the default is all.
  pair:      catalog/log, on one of two origins. Expected: the site serves again. Got: it asks for `--accept-data-loss`.
  takedown:  a directory of blobs, on one of three origins. Its file is then taken down. Expected: no copy remains.
Release 0.3.0 passes, because it moves nothing. --control runs `e2fsck` before the first start. Needs root.
"""

import subprocess

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL
from regressions.support.cluster import MIB, create_content
from regressions.support.commands import run_checked
from regressions.support.consensus import ConsensusCluster
from regressions.support.disks import get_blob_path, use_loop_disks
from regressions.support.waiting import wait_until

ORIGIN_COUNTS = {"pair": 2, "takedown": 3}


@pytest.mark.bug("X38")
def test_fsck_does_not_restore_moved_inode():
    CONTENT = create_content(1, 2 * MIB)

    def run_case(cluster, disk, case):
        origin = cluster.origins[0]
        cluster.publish_files({"image": CONTENT})
        blob_path = get_blob_path(origin, CONTENT)
        wait_until(blob_path.exists, 10)
        cluster.kill_node(origin)
        disk.corrupt_inode(disk.path / "catalog/log" if case == "pair" else blob_path.parent)
        if not IS_CONTROL:
            cluster.start_node(origin)
            wait_until(lambda: cluster.is_ready(origin) or not cluster.list_pids(origin), 4)
            cluster.kill_node(origin)
        disk.unmount_disk()
        subprocess.run(["e2fsck", "-fy", disk.image], capture_output=True, check=False)
        disk.mount_disk()
        cluster.start_node(origin)
        status, body, _ = cluster.fetch_until_answered("/image", 15)
        if body != CONTENT:
            return f"status {status} {body[:70]}"
        if case == "takedown":
            cluster.wait_until_ready(origin)
            run_checked(cluster, "takedown", "/image")
            wait_until(lambda: not list(disk.path.rglob(blob_path.name)), 15, 0.5)
            return [str(path.parent.relative_to(disk.path)) for path in disk.path.rglob(blob_path.name)]
        return None

    failures = {}
    for case in [argument for argument in ARGUMENTS if argument != "--control"] or ORIGIN_COUNTS:
        with (
            ConsensusCluster(ORIGIN_COUNTS[case], 1) as cluster,
            use_loop_disks(cluster, cluster.origins[:1], 128 * MIB) as [disk],
        ):
            if error := run_case(cluster, disk, case):
                failures[case] = error
    assert not failures, f"failed cases: {failures}"
