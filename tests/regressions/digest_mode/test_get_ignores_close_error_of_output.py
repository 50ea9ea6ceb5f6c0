"""DIG-2, DIG-3, PUB-21: `get` and `export` exit 0 only with an exact output, and 1 if it cannot be written.

Trigger: the output is on a full network file system (sshfs), which like NFS reports a failed write at close(2) or fsync(2).
Expected: exit 1, as from cp, and `get` keeps the previous file.
Got: neither call is checked. `get` replaces the previous file with a truncated one, and both commands exit 0.

Needs sshfs and OpenSSH's sftp-server, which it runs over a pipe, in a mount namespace of its own.
"""

import os
import subprocess

import pytest

from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.cluster import create_content
from regressions.support.fault_cluster import FaultCluster
from regressions.support.waiting import wait_until


@pytest.mark.manual
def test_get_ignores_close_error_of_output():
    SFTP_SERVER = next(filter(os.path.exists, ["/usr/lib/openssh/sftp-server", "/usr/libexec/openssh/sftp-server"]))
    CONTENT, PREVIOUS_CONTENT = create_content("package", 60_000), b"previous version"

    with FaultCluster() as cluster:
        cluster.publish_files({"/pool/package": CONTENT})
        disk, mount_point, ssh_command, source = (
            cluster.directory / name for name in ["disk", "mount", "ssh", "source"]
        )
        disk.mkdir()
        mount_point.mkdir()
        source.write_bytes(CONTENT)
        ssh_command.write_text(f"exec {SFTP_SERVER}\n")
        subprocess.run(
            ["mount", "-t", "tmpfs", "-o", "size=1m" if IS_CONTROL else "size=40k", "tmpfs", disk], check=True
        )
        cluster.children.append(
            subprocess.Popen(["sshfs", "-f", "-o", f"ssh_command=sh {ssh_command}", f"localhost:{disk}", mount_point])
        )
        try:
            require_condition(wait_until(mount_point.is_mount, 10, interval=0.2), "sshfs did not mount")
            log_line("cp exits with", subprocess.run(["cp", source, mount_point / "copy"], check=False).returncode)
            (mount_point / "copy").unlink()

            (mount_point / "package").write_bytes(PREVIOUS_CONTENT)
            url = f"https://localhost:{cluster.edges[0]['port']}/pool/package"
            get_code = subprocess.run(
                [cluster.program, "get", "--cacert", cluster.ca_certificate, url, "-o", mount_point / "package"],
                check=False,
            ).returncode
            get_output = (disk / "package").read_bytes()
            (mount_point / "package").unlink()

            export_code = cluster.run_command("export", "--prefix", "/pool", mount_point / "export").returncode
            export_output = b"" if export_code else (disk / "export/package").read_bytes()
        finally:
            subprocess.run(["umount", "-l", mount_point, disk], check=False)
    assert get_output == (PREVIOUS_CONTENT if get_code else CONTENT) and (
        export_code != 0 or export_output == CONTENT
    ), (
        f"get exited with {get_code} and left {len(get_output)} of {len(CONTENT)} bytes; export exited with {export_code} and left {len(export_output)}"
    )
