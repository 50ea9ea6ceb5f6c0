"""PUB-10 (a case of L25): a deleting publish that excludes a mount point erases the record of it.

Trigger: /iso is a mount with two files. It is lost. A run with `--exclude /iso --delete` follows, and then a full one.
Expected: the full run is refused ("A mount point of an earlier publish that is none now"). Got: it deletes the files.
--control leaves the run with `--exclude` out.
"""

import subprocess

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import write_files
from regressions.support.commands import run_checked, run_logged
from regressions.support.http_client import get_response_status


@pytest.mark.bug("L31")
def test_excluding_publish_forgets_mount_point(cluster):
    source_directory = cluster.directory / "source"
    mount_point = source_directory / "iso"
    mount_point.mkdir(parents=True)
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", mount_point], check=True)
    write_files(source_directory, {"iso/a.iso": b"a", "iso/b.iso": b"b", "pool/c.deb": b"c", "Release": b"d"})
    arguments = [source_directory, "--prefix", "/mirror", "--delete"]
    run_checked(cluster, "publish", *arguments)
    subprocess.run(["umount", mount_point], check=True)
    if not IS_CONTROL:
        run_checked(cluster, "publish", *arguments, "--exclude", "/iso")
    exit_code = run_logged(cluster, "publish", *arguments).returncode
    status = get_response_status(cluster, "/mirror/iso/a.iso")
    assert status == 200, f"`publish --delete` exited with {exit_code}; a file of the lost mount has status {status}"
