"""BAK-2: `backup --verify` exits 0, with no warning, although it could not read a damaged blob.

Trigger: one blob of the backup has a flipped bit, and reading it fails with EUCLEAN (strace; --error NAME selects another errno, such
as NFS's ESTALE).
Expected: it replaces the blob, or fails. Got: exit 0, "copied 0 B", and the blob is still damaged.

--control injects EIO.
"""

import os

import pytest

from regressions.support.case import IS_CONTROL, get_option, log_line
from regressions.support.cluster import BINARY, create_content
from regressions.support.commands import run_checked
from regressions.support.consensus import ConsensusCluster
from regressions.support.disks import flip_bit, get_blob_path
from regressions.support.programs import run_program


@pytest.mark.bug("L11")
def test_verify_ignores_unreadable_blob():
    with ConsensusCluster() as cluster:
        content, backup_directory = create_content(1, 300_000), cluster.directory / "backup"
        cluster.publish_files({"a.deb": content})
        run_checked(cluster, "backup", backup_directory)
        blob_path = get_blob_path({"data_directory": backup_directory}, content)
        flip_bit(blob_path, 100)
        error_name = "EIO" if IS_CONTROL else get_option("--error", "EUCLEAN")
        result = run_program(
            "strace",
            "-f",
            "-qq",
            "-o",
            os.devnull,
            "-P",
            blob_path,
            "-e",
            "trace=pread64,preadv2",
            "-e",
            f"inject=pread64,preadv2:error={error_name}",
            BINARY,
            "backup",
            "--config",
            cluster.admin_config,
            backup_directory,
            "--verify",
        )
        log_line(result.output)
        is_intact = blob_path.exists() and blob_path.read_bytes().startswith(content)
    assert is_intact or (result.returncode != 0 and not IS_CONTROL), (
        f"backup --verify exited {result.returncode}; the blob is intact: {is_intact}"
    )
