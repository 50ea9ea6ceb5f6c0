"""PUB-2, PUB-5: a publish exits with a documented code, and withdraws a file that has become private.

Trigger: standard error of `splitkey publish` is a file on a full disk (/dev/full), and the publish prints a warning.
Expected: exit 0 with the private file withdrawn, as when only standard output is full.
Got: `eprintln!` panics, the exit code is 101, and the private file stays public.
"""

import os
import subprocess

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import write_files
from regressions.support.fault_cluster import FaultCluster


@pytest.mark.manual
def test_publish_panics_when_standard_error_is_full():
    with FaultCluster() as cluster, open("/dev/full", "wb") as full_file, open(os.devnull, "wb") as null_file:
        source_directory = cluster.directory / "source"

        def run_publish():
            command = [cluster.program, "publish", "--config", cluster.admin_config, source_directory]
            return subprocess.run(
                command,
                stdout=full_file,
                stderr=null_file if IS_CONTROL else full_file,
                env=cluster.environment,
                timeout=60,
                check=False,
            ).returncode

        write_files(source_directory, {"index": b"old", "private": b"private"})
        require_condition(run_publish() == 0, "a publish without warnings failed")
        write_files(source_directory, {"index": b"newer"})
        (source_directory / "private").chmod(0o600)
        exit_code, status = run_publish(), cluster.fetch_path("/private")[0]
    assert (exit_code, status) in [(0, 404), (1, 200)], (
        f"publish exited with {exit_code}, and /private has status {status}"
    )
