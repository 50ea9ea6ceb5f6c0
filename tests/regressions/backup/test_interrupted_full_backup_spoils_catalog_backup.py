"""BAK-2, BKT-6: an interrupted full backup makes the catalog-only backup in its directory unrestorable as documented.

`restore` takes a backup for catalog-only if the directory has no blob. After a run without `--catalog-only` has stored
one blob and was killed, the same catalog counts as a full backup: `restore` reports the other files as missing, and
advises `--accept-data-loss` and emptying the bucket, which has their only copies. In the control, that run is left out.
"""

import pytest

from regressions.support.bucket import BucketCluster, S3Server
from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, create_content, start_command
from regressions.support.commands import erase_origins, run_checked, run_logged, start_origins
from regressions.support.waiting import wait_until


@pytest.mark.bug("L602", xfail=True)
def test_interrupted_full_backup_spoils_catalog_backup(tmp_path):
    files = {"small": create_content("small", MIB), "image": create_content("image", 70 * MIB)}
    backup = tmp_path / "backup"
    with S3Server() as server, BucketCluster(server, 1) as cluster:
        cluster.publish_files(files)
        run_checked(cluster, "backup", "--catalog-only", backup)
        if not IS_CONTROL:
            cluster.proxy.delay = 1
            process = start_command(cluster, "backup", backup)
            # A fix may refuse this run.
            wait_until(lambda: process.poll() is not None or any(backup.glob(f"blobs/*/*-{MIB}")), 30, 0.01)
            process.kill()
            require_condition(process.wait() != 0, "the full backup was not interrupted")
            cluster.proxy.delay = 0
        erase_origins(cluster)
        result = run_logged(cluster, "restore", "--replace-site", backup, config=cluster.origins[0]["config"])
        assert result.returncode == 0, result.output
        start_origins(cluster)
        for name, content in files.items():
            assert cluster.fetch_until_answered(f"/{name}", 30)[:2] == (200, content)
