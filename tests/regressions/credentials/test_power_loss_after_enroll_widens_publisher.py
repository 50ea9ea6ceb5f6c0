"""CRED-3, CRED-1: after a power loss just after `enroll`, enrolling the name again gives a limited publisher the whole site.

Trigger: `enroll job --role publisher --prefix /debian --output D`, with D on another file system. The machine with the site's
directory loses power 2 s later. The name is later enrolled again with only --role and --output, as the manual prescribes.
Expected: it keeps /debian, or `enroll` fails. Got: it is enrolled for /, and publishes outside /debian.

--control runs `sync` before the power loss. Needs root.
"""

import contextlib
import shutil
import subprocess
import time
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import MIB
from regressions.support.commands import run_checked, run_logged
from regressions.support.consensus import ConsensusCluster
from regressions.support.disks import create_loop_disk


@pytest.mark.bug("X7")
def test_power_loss_after_enroll_widens_publisher():
    with ConsensusCluster() as cluster, contextlib.ExitStack() as mounts:
        disk = create_loop_disk(cluster.directory / "disk", 64 * MIB)
        mounts.callback(disk.unmount_disk)
        shutil.copytree(
            Path(cluster.admin_config).parent, disk.path / "site", ignore=shutil.ignore_patterns("origin-*", "edge-*")
        )
        subprocess.run(["sync", "-f", disk.path], check=True)
        config = disk.path / "site/admin.toml"
        run_checked(
            cluster,
            "enroll",
            "job",
            "--role",
            "publisher",
            "--prefix",
            "/debian",
            "--output",
            cluster.directory / "first",
            config=config,
        )
        time.sleep(2)
        if IS_CONTROL:
            subprocess.run(["sync", "-f", disk.path], check=True)
        disk.drop_unsynced_writes()
        disk.unmount_disk(), disk.mount_disk()
        run_logged(
            cluster, "enroll", "job", "--role", "publisher", "--output", cluster.directory / "second", config=config
        )
        result = run_logged(
            cluster,
            "publish",
            cluster.directory / "initial",
            "--prefix",
            "/ubuntu",
            config=cluster.directory / "second/admin.toml",
        )
    assert result.returncode != 0, f"the /debian publisher's publish at /ubuntu exited {result.returncode}"
