"""BAK-2: an interrupted run leaves the previous backup whole. BAK-1: it survives the loss of all origins.

Trigger: a backup run gets SIGTERM, and the directory is later mounted read-only for `restore`, as a file system snapshot is.
`--control` lets that run finish; the mount is still read-only.
Expected: `restore` exits with 0.
Got: exit code 1, "Read-only file system", because `restore` tries to delete the backup's staging files.
"""

import shutil
import subprocess
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, Cluster, create_content
from regressions.support.programs import run_text_program


@pytest.mark.bug("H18")
def test_restore_fails_on_read_only_backup():
    with Cluster() as cluster:
        origin, backup_directory = cluster.origins[0], cluster.directory / "backup"
        require_condition(cluster.run_command("backup", backup_directory).returncode == 0, "the first backup failed")
        cluster.publish_files({"image.iso": create_content(1, 200 * MIB)})
        process = subprocess.Popen(
            [cluster.program, "backup", "--config", cluster.admin_config, backup_directory], stdout=subprocess.DEVNULL
        )
        if not IS_CONTROL:
            while process.poll() is None and not any(backup_directory.glob("blobs/staging/*")):
                time.sleep(0.001)
            process.terminate()
        require_condition((process.wait() == 0) == (IS_CONTROL), f"the second backup exited with {process.returncode}")
        cluster.kill_node(origin)
        shutil.rmtree(origin["data_directory"])
        result = run_text_program(
            "unshare",
            "--map-root-user",
            "--mount",
            "sh",
            "-c",
            'mount -o bind,ro "$0" "$0" || exit 99; exec "$@" "$0"',
            backup_directory,
            cluster.program,
            "restore",
            "--replace-site",
            "--config",
            origin["config"],
        )
        require_condition(result.returncode != 99 and "unshare:" not in result.stdout, result.stdout)
    assert result.returncode == 0, f"restore exited with {result.returncode}: {result.stdout.splitlines()[0]}"
