"""BAK-4, BAK-6: `restore` cannot read a backup from a SquashFS image, although it needs no write access.

The backup is archived with mksquashfs and mounted. `restore` exits with 1: "cannot open the backup: Invalid argument
(os error 22)". The file system has no fsync, and the command syncs the backup's directories.

The control restores from the directory itself.
"""

import subprocess

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.commands import erase_origins, run_checked, run_logged


@pytest.mark.bug("B615", xfail=True)
def test_restore_fails_on_read_only_image(cluster):
    backup_directory, image, mount_point = (cluster.directory / name for name in ("backup", "image", "mounted"))
    cluster.publish_files({"package": b"content"})
    run_checked(cluster, "backup", backup_directory)
    subprocess.run(["mksquashfs", backup_directory, image, "-quiet", "-no-progress"], check=True)
    mount_point.mkdir()
    subprocess.run(["mount", "-o", "loop,ro", image, mount_point], check=True)
    try:
        erase_origins(cluster)
        source = backup_directory if IS_CONTROL else mount_point
        result = run_logged(cluster, "restore", "--replace-site", source, config=cluster.origins[0]["config"])
        assert result.returncode == 0, result.output
    finally:
        subprocess.run(["umount", mount_point], check=False)
