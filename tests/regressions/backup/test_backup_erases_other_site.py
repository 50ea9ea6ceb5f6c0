"""K1, BAK-1, BAK-3: a scheduled backup of a site that was created anew erases the only copy of the old site.

Trigger: all origins lose their disks. The site is bootstrapped again, and reaches the backup's generation before the next run.
Expected: `backup` refuses, so that "a site that was created anew cannot erase it".
Got: exit 0, and the old site's content is deleted from the backup.
--control runs the backup while the new site has a lower generation.
"""

import pytest

from regressions.support.case import IS_CONTROL, log_line
from regressions.support.cluster import Cluster
from regressions.support.commands import erase_origins, restore_site, run_checked
from regressions.support.http_client import fetch_when_available


@pytest.mark.bug("L10")
def test_backup_erases_other_site():
    with Cluster() as cluster:
        directory = cluster.directory / "backup"
        cluster.publish_files({"only-copy": b"old site"})
        run_checked(cluster, "backup", directory)
        erase_origins(cluster)
        cluster.start_node(cluster.origins[0])
        run_checked(cluster, "bootstrap", "--replace-site")
        for index in range(1 if IS_CONTROL else 3):
            cluster.publish_files({"other": b"%d" % index})
        result = cluster.run_command("backup", directory)
        log_line(result.output)
        restore_site(cluster, directory)
        status = fetch_when_available(cluster, "/only-copy")[0]
    assert status == 200, (
        f"the new site's backup exited with {result.returncode}; after a restore, the old site's file has status {status}"
    )
