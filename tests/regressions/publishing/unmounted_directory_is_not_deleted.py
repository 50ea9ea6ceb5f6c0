"""PUB-10: `publish --delete` refuses to withdraw the files of a lost mount, however few they are.

Trigger: a file system with one small file is unmounted. Release 0.3.0 exited 0 and withdrew the file.
--control leaves it mounted. Needs root.
"""

import subprocess

from harness import Cluster, report_result, write_files
from site_helpers import IS_CONTROL, get_status, run_checked, run_logged

with Cluster() as cluster:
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
    outcome = (result.returncode, get_status(cluster, "/site/mount/file"))
report_result(outcome == (0 if IS_CONTROL else 1, 200), f"exit code, and status of the mount's file: {outcome}")
