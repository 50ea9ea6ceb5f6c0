"""BKT-5, BKT-6: objects are deleted without `store.deletion_delay`, which destroys a fresh catalog-only backup.

An object's delay counts from the last round of collection before its retirement. No round runs between a restore and
`store resume-collection`. If that lasts as long as the delay, the objects that `store move local` retires are deleted
by the first round, seconds later. In the control, collection is resumed before the move.
"""

import time

import pytest

from regressions.support.bucket import BucketCluster, S3Server
from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.cluster import MIB, create_content
from regressions.support.commands import restore_site, run_checked
from regressions.support.waiting import wait_until

DELAY_SECONDS = 25


@pytest.mark.bug("L605", xfail=True)
def test_deletion_delay_is_backdated(tmp_path):
    files = {"package": create_content("package", MIB)}
    settings = ["publishing.audit_interval=200ms", f"store.deletion_delay={DELAY_SECONDS}s"]
    with S3Server() as server, BucketCluster(server, 1, origin_settings=settings) as cluster:
        cluster.publish_files(files)
        run_checked(cluster, "backup", "--catalog-only", tmp_path / "first")
        restore_site(cluster, tmp_path / "first")
        time.sleep(DELAY_SECONDS)
        if IS_CONTROL:
            run_checked(cluster, "store resume-collection")
            cluster.wait_for_rounds(2)
        backup_time = time.monotonic()
        run_checked(cluster, "backup", "--catalog-only", tmp_path / "second")
        run_checked(cluster, "store move local")
        run_checked(cluster, "store resume-collection")
        wait_until(lambda: not server.list_objects(), 5, 0.3)
        restore_site(cluster, tmp_path / "second")
        backup_age = time.monotonic() - backup_time
        require_condition(backup_age < DELAY_SECONDS - 5, f"the backup is already {backup_age:.0f} s old")
        log_line(f"backup_age={backup_age:.1f} s; keys={server.list_objects()}")
        status, body, _ = cluster.fetch_until_answered("/package", 5)
        assert (status, body == files["package"]) == (200, True)
