"""OPS-2, PUB-15: another local user can block an origin's start, and the deletion of taken-down content, with flock(1).

An origin locks directories, and a lock needs only read permission. They are readable by all if the origin ran with umask 022,
or, under the packaged unit (UMask=0027, a StateDirectory of mode 0755), once `restore` has run from a shell. This script has the latter.
Trigger: the user `nobody` runs `flock -s` on blobs/00, and then `flock` on catalog/, which waits for the next `restart`.
Expected: no effect. Got: taken-down content stays on disk; after `restart` no origin process is left, and none can start.

--control has umask 027 for `restore` too. Needs root.
"""

import os
import subprocess
import time
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import MIB, create_content
from regressions.support.commands import run_checked, run_logged
from regressions.support.consensus import ConsensusCluster
from regressions.support.disks import get_blob_path
from regressions.support.waiting import wait_until


@pytest.mark.bug("X14")
def test_local_user_lock_blocks_origin():
    with ConsensusCluster() as cluster:
        origin, content = cluster.origins[0], create_content(1, MIB)
        data_directory = Path(origin["data_directory"])
        cluster.publish_files({"illegal": content})
        run_checked(cluster, "backup", cluster.directory / "backup")
        cluster.kill_node(origin)
        cluster.erase_disk(origin)
        data_directory.mkdir()
        for directory in (data_directory, *data_directory.parents):
            if directory.is_relative_to(cluster.directory):
                directory.chmod(0o755)
        os.umask(0o027 if IS_CONTROL else 0o022)
        run_checked(cluster, "restore", "--replace-site", cluster.directory / "backup", config=origin["config"])
        os.umask(0o027)
        cluster.restart_origins()

        def lock_as_nobody(*arguments):
            cluster.children.append(
                subprocess.Popen(
                    ["flock", "--no-fork", *arguments, "sleep", "120"], user=65534, group=65534, extra_groups=[]
                )
            )
            time.sleep(0.5)

        lock_as_nobody("-s", data_directory / "blobs/00")
        run_checked(cluster, "takedown", "/illegal")
        is_deleted = wait_until(lambda: not get_blob_path(origin, content).exists(), 15)
        lock_as_nobody(data_directory / "catalog")
        result = run_logged(cluster, "restart", config=origin["config"])
        if not wait_until(lambda: cluster.is_ready(origin), 5):
            cluster.kill_node(origin)
            cluster.start_node(origin)
        status = cluster.fetch_until_answered("/hello.txt", 10)[0]
        process_count = len(cluster.list_pids(origin))
    assert is_deleted and status == 200, (
        f"taken-down content deleted within 15 s: {is_deleted}; restart exited {result.returncode}; "
        f"then {process_count} origin processes, and GET gave status {status}"
    )
