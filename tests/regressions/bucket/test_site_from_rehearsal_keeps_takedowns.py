"""BKT-5, BAK-7: a site that is restored from a rehearsal's backup forgets taken-down objects instead of deleting them.

`restore --replace-site` accepts the backup of a rehearsal, and gives the site a new cluster ID. After
`store resume-collection`, the collector skips every object of the former ID, but still removes it from the catalog, and
reports nothing. In the control, the site is restored from its own backup.
"""

import pytest

from regressions.support.bucket import BucketCluster, S3Server
from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, create_content
from regressions.support.commands import erase_origins, run_checked, run_logged, start_origins
from regressions.support.waiting import wait_until


@pytest.mark.bug("X607", xfail=True)
def test_site_from_rehearsal_keeps_takedowns(tmp_path):
    secret, backup = create_content("secret", MIB), tmp_path / "site"
    with S3Server() as server, BucketCluster(server, 1) as cluster:
        [origin] = cluster.origins
        cluster.publish_files({"secret": secret})
        run_checked(cluster, "backup", "--catalog-only", backup)
        if not IS_CONTROL:
            erase_origins(cluster)
            run_checked(cluster, "restore", "--rehearsal", backup, config=origin["config"])
            cluster.start_node(origin)
            config, backup = cluster.create_admin_config([origin]), tmp_path / "rehearsal"
            config.write_text("rehearsal = true\n" + config.read_text())
            require_condition(wait_until(lambda: cluster.get_store_report(config), 30), "the rehearsal has no leader")
            # A fix may refuse this backup, or its restore.
            if run_logged(cluster, "backup", "--catalog-only", backup, config=config).returncode != 0:
                return
        erase_origins(cluster)
        if run_logged(cluster, "restore", "--replace-site", backup, config=origin["config"]).returncode != 0:
            require_condition(not IS_CONTROL, "the restore has failed")
            return
        start_origins(cluster)
        run_checked(cluster, "store resume-collection")
        run_checked(cluster, "takedown", "/secret")
        assert wait_until(lambda: not server.find_keys(secret), 15, 0.5), cluster.run_command("store status").output
