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

from consensus_helpers import IS_CONTROL, ConsensusCluster
from followup_helpers import create_loop_disk
from harness import MIB, report_result
from site_helpers import run_checked, run_logged
from storage_helpers import enter_namespaces

enter_namespaces("-m")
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
    run_logged(cluster, "enroll", "job", "--role", "publisher", "--output", cluster.directory / "second", config=config)
    result = run_logged(
        cluster,
        "publish",
        cluster.directory / "initial",
        "--prefix",
        "/ubuntu",
        config=cluster.directory / "second/admin.toml",
    )
report_result(result.returncode != 0, f"the /debian publisher's publish at /ubuntu exited {result.returncode}")
