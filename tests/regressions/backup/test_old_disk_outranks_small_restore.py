"""REP-2, REP-3, REP-6: any learner may return with an old disk, and the cluster resumes after a crash of all origins.

Usage: SCRIPT ORIGIN_COUNT RESTORED_COUNT [--accept] [--erase].
The site is restored on its first RESTORED_COUNT origins with `recover --without` the others, and publishes.
Trigger: the others return with their disks from before the restore, and show as diverged. Then all origins crash.
Expected: the site resumes. Got: 503, and the restored disks are marked as damaged, so that emptying the old ones does
not help. `--accept` instead runs the advised `recover --accept-data-loss`, which adopts the old catalog.
`--erase` empties one restored disk at the crash. `--control` empties the old disks before their origins return.
With `--late`, they return only after the crash.
"""

import re
import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.commands import run_checked
from regressions.support.consensus import ConsensusCluster
from regressions.support.waiting import wait_until

IS_LATE = "--late" in ARGUMENTS


@pytest.mark.bug("H95", "3", "2", "--late")
@pytest.mark.bug("H134", "2", "1")
@pytest.mark.bug("H134", "4", "2")
@pytest.mark.bug("H134", "5", "3", "--erase")
def test_old_disk_outranks_small_restore():
    origin_count, restored_count = map(int, ARGUMENTS[:2])

    def count_marked_disks():
        return len(re.findall("diverged +damaged", cluster.run_command("origins list").output))

    with ConsensusCluster(origin_count) as cluster:
        restored_origins, old_origins = cluster.origins[:restored_count], cluster.origins[restored_count:]
        backup_directory = cluster.directory / "backup"
        cluster.restart_origins()  # The old cluster's epoch must exceed the restored one's.
        cluster.publish_files({"index": b"backed up"})
        run_checked(cluster, "backup", backup_directory)
        cluster.publish_files({"index": b"before the loss"})
        time.sleep(0.5)
        for origin in cluster.origins:
            cluster.kill_node(origin)
        for origin in restored_origins:
            cluster.erase_disk(origin)
        run_checked(cluster, "restore", "--replace-site", backup_directory, config=restored_origins[0]["config"])
        for origin in restored_origins:
            cluster.start_node(origin)
        options = [f"--without={origin['name']}" for origin in old_origins]
        has_recovered = wait_until(lambda: cluster.run_command("recover", *options).returncode == 0, 30, 0.5)
        require_condition(has_recovered, f"`recover` with {options} failed for 30 s")
        for origin in restored_origins:
            cluster.wait_until_ready(origin)

        for origin in old_origins:
            if IS_CONTROL:
                cluster.erase_disk(origin)
            if not IS_LATE:
                cluster.start_node(origin)
        is_marked = IS_CONTROL or IS_LATE or wait_until(lambda: count_marked_disks() == len(old_origins), 30, 0.5)
        require_condition(is_marked, "the old origins do not show as diverged and damaged")
        cluster.publish_files({"index": b"after the restore"})
        require_condition(
            cluster.fetch_until_answered("/index", 20)[1] == b"after the restore", "the site does not serve"
        )

        for origin in cluster.origins:
            cluster.kill_node(origin)
        if "--erase" in ARGUMENTS:
            cluster.erase_disk(restored_origins[-1])
        for origin in cluster.origins:
            cluster.start_node(origin)
        status, body, _ = cluster.fetch_until_answered("/index", 15)
        print(cluster.run_command("origins list").output)
        message = f"after a crash of all origins, /index gets {status} {body[:24]!r}"
        if status != 200:
            if "--accept" in ARGUMENTS:
                step = "`recover --accept-data-loss`"
                print(cluster.run_command("recover", "--accept-data-loss").output)
            else:
                step = "emptying the old disks"
                for origin in old_origins:
                    cluster.kill_node(origin)
                    cluster.erase_disk(origin)
                    cluster.start_node(origin)
            later_status, later_body, _ = cluster.fetch_until_answered("/index", 10)
            print(cluster.run_command("origins list").output)
            message += f"; after {step}, {later_status} {later_body[:24]!r}"
    assert body == b"after the restore", message
