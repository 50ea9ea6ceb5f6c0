"""BAK-1, BAK-2: `backup` exits 0 with a backup that cannot be restored, if a write error arrives at close.

Trigger: the backup's directory is on stock sshfs, which reports the error of a file's last write from close(2). The server's disk
is full for a moment during the second run.
Expected: exit 1 with the previous backup whole, or a complete backup.
Got: exit 0, "Backed up generation 3". Many blobs are empty, the previous catalog is replaced, and `restore` refuses.

--control never fills the disk. Needs root, sshfs and OpenSSH's sftp-server, which runs over a pipe.
"""

import contextlib
import os
import shutil
import subprocess

import pytest

from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.cluster import MIB, create_content, start_command
from regressions.support.commands import run_checked
from regressions.support.consensus import ConsensusCluster
from regressions.support.programs import run_program
from regressions.support.tcp_proxies import ThrottledLinks
from regressions.support.waiting import wait_until


@pytest.mark.bug("L11")
def test_backup_ignores_write_error_at_close():
    with ConsensusCluster() as cluster, contextlib.ExitStack() as mounts:
        server_directory, mount_point, transport = (
            cluster.directory / name for name in ("server", "mount", "transport")
        )
        server_program = shutil.which("sftp-server", path="/usr/lib/openssh:/usr/libexec/openssh:/usr/lib/ssh")
        require_condition(server_program, "sftp-server is not installed")
        transport.write_text(f"#!/bin/sh\nexec {server_program}\n")
        transport.chmod(0o755)
        for directory, command in (
            (server_directory, ["mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs"]),
            (mount_point, ["sshfs", "-o", f"ssh_command={transport}", f"localhost:{server_directory}"]),
        ):
            directory.mkdir()
            subprocess.run([*command, directory], check=True)
            mounts.callback(subprocess.run, ["umount", "-l", directory])
        cluster.publish_files({"InRelease": b"first"})
        run_checked(cluster, "backup", mount_point / "backup")
        cluster.publish_files({f"pool/{index}.deb": create_content(index, 20_000) for index in range(400)})
        if not IS_CONTROL:
            with contextlib.suppress(OSError):
                (server_directory / "filler").write_bytes(bytes(64 * MIB))
            log_line("cp: exit", run_program("cp", cluster.directory / "initial/hello.txt", mount_point).returncode)
        backup = start_command(cluster, "backup", mount_point / "backup", config=ThrottledLinks(cluster, 2e6).config)
        wait_until(
            lambda: backup.poll() is not None or len(os.listdir(server_directory / "backup/blobs/staging")) > 50, 30
        )
        (server_directory / "filler").unlink(missing_ok=True)
        log_line(f"backup: exit {backup.wait()}: {backup.stdout.read().strip()}")
        cluster.kill_node(cluster.origins[0])
        cluster.erase_disk(cluster.origins[0])
        result = cluster.run_command(
            "restore", "--replace-site", server_directory / "backup", config=cluster.origins[0]["config"]
        )
    assert result.returncode == 0, (
        f"backup exited {backup.returncode}; restore exited {result.returncode}: {result.output.splitlines()[-1]}"
    )
