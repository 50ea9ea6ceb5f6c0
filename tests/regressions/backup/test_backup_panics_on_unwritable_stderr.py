"""BAK-2 (a case of X20): `backup --verify` panics at its warning if standard error is on a full disk, and repairs nothing.

--control writes standard error to /dev/null.
"""

import subprocess

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import MIB, create_content
from regressions.support.commands import run_checked


@pytest.mark.bug("B26")
def test_backup_panics_on_unwritable_stderr(cluster):
    directory = cluster.directory / "backup"
    cluster.publish_files({"image": create_content("image", MIB)})
    run_checked(cluster, "backup", directory)
    path = next(directory.glob(f"blobs/*/*-{MIB}"))
    content = path.read_bytes()
    path.write_bytes(bytes(8) + content[8:])
    with open("/dev/null" if IS_CONTROL else "/dev/full", "wb") as output:
        command = [cluster.program, "backup", "--verify", "--config", cluster.admin_config, directory]
        exit_code = subprocess.run(command, stderr=output, check=False).returncode
    is_repaired = path.read_bytes() == content
    assert exit_code == 0 and is_repaired, f"`backup --verify` exited with {exit_code}; repaired: {is_repaired}"
