"""PUB-10 (a case of L25): a deleting publish that excludes a mount point erases the record of it.

Trigger: /iso is a mount with two files. It is lost. A run with `--exclude /iso --delete` follows, and then a full one.
Expected: the full run is refused ("A mount point of an earlier publish that is none now"). Got: it deletes the files.
--control leaves the run with `--exclude` out.
"""

import subprocess

from harness import Cluster, report_result, write_files
from site_helpers import IS_CONTROL, get_status, run_checked, run_logged

with Cluster() as cluster:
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
    status = get_status(cluster, "/mirror/iso/a.iso")
report_result(
    status == 200, f"`publish --delete` exited with {exit_code}; a file of the lost mount has status {status}"
)
