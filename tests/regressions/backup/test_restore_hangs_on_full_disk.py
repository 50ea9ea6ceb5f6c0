"""BAK-4: `restore` reports a failure, so that it can be repeated.

The disk has room for the content, but not for the catalog's snapshot. `restore` retries that write for ever, while it
exits with 1 if the content does not fit. `--control` leaves enough room.
"""

import os
import subprocess

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import KIB, MIB, Cluster
from regressions.support.commands import erase_origins, run_checked


@pytest.mark.bug("B74")
def test_restore_hangs_on_full_disk():
    with Cluster() as cluster:
        origin = cluster.origins[0]
        cluster.publish_files({os.urandom(50).hex(): b"content" for _ in range(5000)})
        run_checked(cluster, "backup", cluster.directory / "backup")
        erase_origins(cluster)
        os.mkdir(origin["data_directory"])
        size = 64 * MIB if IS_CONTROL else 128 * KIB
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", origin["data_directory"]], check=True)
        try:
            result = cluster.run_command(
                "restore", "--replace-site", cluster.directory / "backup", config=origin["config"], timeout=30
            )
        except subprocess.TimeoutExpired:
            pytest.fail("`restore` still runs after 30 s")
        finally:
            subprocess.run(["umount", origin["data_directory"]], check=True)
    assert result.returncode == (0 if IS_CONTROL else 1), f"exit status {result.returncode}: {result.output[:100]}"
