"""BKT-6, BAK-1: the catalog-only backup that the manual asks for after a takedown is incomplete a second later.

`takedown` exits before the leader has rewritten the pack of the withdrawn file. A backup that follows it names the old pack
for all other small files, and that pack is then deleted without `store.deletion_delay`. After a restore of this
backup, those files get 503. In the control, the backup waits until the content has left the bucket.
"""

import pytest

from regressions.support.bucket import BucketCluster, S3Server
from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.cluster import KIB, create_content
from regressions.support.commands import restore_site, run_checked
from regressions.support.waiting import wait_until

ATTEMPT_COUNT = 3


@pytest.mark.bug("L600", xfail=True)
def test_backup_after_takedown_loses_pack(tmp_path):
    with S3Server() as server, BucketCluster(server) as cluster:
        # The leader looks for takedowns once a second, so a backup can follow its round by chance.
        for attempt in range(ATTEMPT_COUNT):
            files = {f"{attempt}/{index}": create_content((attempt, index), 4 * KIB) for index in range(20)}
            secret, backup = create_content(attempt, 4 * KIB), tmp_path / str(attempt)
            cluster.publish_files(files | {f"{attempt}/secret": secret})
            run_checked(cluster, "takedown", f"/{attempt}/secret")

            def wait_for_deletion(secret=secret):
                require_condition(
                    wait_until(lambda: not server.find_keys(secret), 60), "the content stays in the bucket"
                )

            if IS_CONTROL:
                wait_for_deletion()
            log_line(run_checked(cluster, "backup", "--catalog-only", backup).output)
            wait_for_deletion()
            restore_site(cluster, backup)
            require_condition(cluster.fetch_until_answered("/hello.txt", 30)[0] == 200, "the site does not serve")
            lost = [
                name for name, content in files.items() if cluster.fetch_until_answered(f"/{name}", 0.3)[1] != content
            ]
            assert not lost, cluster.run_command("store status").output
            run_checked(cluster, "store resume-collection")
