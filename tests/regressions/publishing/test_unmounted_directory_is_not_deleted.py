"""PUB-10: `publish --delete` refuses to withdraw the files of a lost mount, however few they are.

Trigger: a file system with one small file is unmounted. Release 0.3.0 exited 0 and withdrew the file.
--control leaves it mounted. Needs root.
"""

import subprocess

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import write_files
from regressions.support.commands import run_checked, run_logged
from regressions.support.http_client import get_response_status


@pytest.mark.bug("L25")
def test_unmounted_directory_is_not_deleted(cluster):
    source_directory = cluster.directory / "source"
    mount_point = source_directory / "mount"
    write_files(source_directory, {"a": b"1", "b": b"2"})
    mount_point.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", mount_point], check=True)
    try:
        write_files(mount_point, {"file": b"3"})
        run_checked(cluster, "publish", source_directory, "--prefix", "/site")
        if not IS_CONTROL:
            subprocess.run(["umount", mount_point], check=True)
        result = run_logged(cluster, "publish", source_directory, "--prefix", "/site", "--delete")
    finally:
        if mount_point.is_mount():
            subprocess.run(["umount", mount_point], check=True)
    outcome = (result.returncode, get_response_status(cluster, "/site/mount/file"))
    assert outcome == (0 if IS_CONTROL else 1, 200), f"exit code, and status of the mount's file: {outcome}"
