"""BAK-4: `restore` refuses an origin whose `catalog` is a file system of its own, even if that is empty.

The operator has emptied the data directory, as step 1 of the procedure says. Only the mount point remains. `restore`
exits with 1 and says to move that directory away, which is impossible for a mount point.

The control has no mount point.
"""

import subprocess
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.commands import erase_origins, run_checked, run_logged, start_origins
from regressions.support.consensus import ConsensusCluster


@pytest.mark.bug("B616", xfail=True)
def test_restore_refuses_mounted_catalog():
    with ConsensusCluster() as cluster:
        origin = cluster.origins[0]
        cluster.publish_files({"package": b"content"})
        run_checked(cluster, "backup", cluster.directory / "backup")
        erase_origins(cluster)
        if not IS_CONTROL:
            catalog_directory = Path(origin["data_directory"], "catalog")
            catalog_directory.mkdir(parents=True)
            subprocess.run(["mount", "-t", "tmpfs", "tmpfs", catalog_directory], check=True)

        result = run_logged(cluster, "restore", "--replace-site", cluster.directory / "backup", config=origin["config"])
        assert result.returncode == 0, result.output
        start_origins(cluster)
        assert cluster.fetch_until_answered("/package", 30)[:2] == (200, b"content")
