"""BAK-4: `restore` needs only to read the backup.

The backup has passed through a tool that keeps no empty directories, as object storage does, and is mounted read-only.
Every file is intact, but `restore` fails and blames another process. `--control` keeps the empty directories.
"""

import subprocess

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import Cluster
from regressions.support.commands import erase_origins, run_checked


@pytest.mark.bug("B56")
def test_restore_needs_empty_directories():
    with Cluster() as cluster:
        directory = cluster.directory / "backup"
        run_checked(cluster, "backup", directory)
        erase_origins(cluster)
        if not IS_CONTROL:
            subprocess.run(["find", directory, "-type", "d", "-empty", "-delete"], check=True)
        subprocess.run(["mount", "--bind", "--read-only", directory, directory], check=True)
        result = cluster.run_command("restore", "--replace-site", directory, config=cluster.origins[0]["config"])
        subprocess.run(["umount", directory], check=True)
        assert result.returncode == 0, f"`restore` exits with {result.returncode}: {result.stderr.strip()[-100:]}"
