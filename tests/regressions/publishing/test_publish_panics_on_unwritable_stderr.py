"""PUB-2 (exit codes 0 to 4) and PUB-5 (a private file is withdrawn): `publish` panics if it cannot write a warning.

Trigger: standard error is on a full disk (/dev/full) or is a closed pipe, and the source has anything that causes a
warning, here a file that has become private.
Expected: exit 0 with the file withdrawn, as with an unwritable standard output; or exit 1.
Got: a panic in `eprintln!`, exit 101, nothing is published and the private file stays public.
--control sends standard error to /dev/null.
"""

import subprocess

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import write_files
from regressions.support.commands import run_checked
from regressions.support.http_client import get_response_status


@pytest.mark.bug("X20")
def test_publish_panics_on_unwritable_stderr(cluster):
    source_directory = cluster.directory / "debian"
    write_files(source_directory, {"index": b"index", "private": b"private"})
    run_checked(cluster, "publish", source_directory, "--prefix", "/debian")
    (source_directory / "private").chmod(0o600)
    with open("/dev/null" if IS_CONTROL else "/dev/full", "wb") as log:
        exit_code = subprocess.run(
            [cluster.program, "publish", "--config", cluster.admin_config, source_directory, "--prefix", "/debian"],
            stdout=log,
            stderr=log,
            env=cluster.environment,
            timeout=60,
            check=False,
        ).returncode
    status = get_response_status(cluster, "/debian/private")
    assert (exit_code, status) in ((0, 404), (1, 200)), (
        f"publish exited {exit_code}, and the private file gives {status}"
    )
