"""K10, PUB-10 (EXC-18): a small vanished mount, or a dated directory, passes the deletion guard.

Triggers: (1) an automounted directory of 400 files and 40 MB is gone; (2) so is snapshot-20270108, with 100 MB and 80% of the archive's bytes.
Expected: `publish --delete` exits 1. Got: exit 0, and the files are withdrawn.
--control leaves the empty mount points.
"""

import shutil

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import create_content, write_files
from regressions.support.commands import run_checked, run_logged
from regressions.support.http_client import get_response_status


@pytest.mark.bug("L25")
def test_vanished_mount_passes_guard(cluster):
    outcomes = {}
    for prefix, mount_name, file_count, file_size in (
        ("/small", "updates", 400, 100_000),
        ("/dated", "snapshot-20270108", 100, 1_000_000),
    ):
        source_directory = cluster.directory / prefix[1:]
        write_files(
            source_directory, {f"snapshot-20260101/{index}": create_content(index, 50_000) for index in range(500)}
        )
        write_files(
            source_directory,
            {f"{mount_name}/{index}": create_content(index, file_size) for index in range(file_count)},
        )
        run_checked(cluster, "publish", source_directory, "--prefix", prefix)
        shutil.rmtree(source_directory / mount_name)
        if IS_CONTROL:
            (source_directory / mount_name).mkdir()
        result = run_logged(cluster, "publish", source_directory, "--prefix", prefix, "--delete")
        outcomes[mount_name] = (result.returncode, get_response_status(cluster, f"{prefix}/{mount_name}/0"))
    assert set(outcomes.values()) == {(1, 200)}, f"exit code and status of a file of the vanished mount: {outcomes}"
