"""PUB-5, PUB-7 and PUB-8: a directory that changes during the scan gets files published that were never public.

The scan tests a directory's type and mode when it reads the parent, and opens it by path later. SIGSTOP stands for the
time that a large tree takes in between.
Trigger 1: meanwhile, directories get mode 0750 and then an embargoed file, as rsync does before a release.
Trigger 2: meanwhile, directories are replaced by symlinks to a directory outside the tree.
Expected: the publish skips them or fails. Got: exit 0 without a warning, and the embargoed and outside files are served.
--control makes the same changes before the publish starts.
"""

import contextlib
import os
import signal
import subprocess
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import write_files
from regressions.support.http_client import get_response_status


def is_reading_subdirectory(process, directory):
    with contextlib.suppress(OSError):
        return any(os.readlink(path).startswith(f"{directory}/") for path in Path(f"/proc/{process.pid}/fd").iterdir())


@pytest.mark.bug("X5")
def test_directory_changed_during_scan_leaks_files(cluster):
    outcomes = []
    outside_directory = cluster.directory / "outside"
    write_files(outside_directory, {"confidential": b"outside the published directory"})
    for trigger_number in (1, 2):
        source_directory, prefix = (
            (cluster.directory / f"source{trigger_number}").resolve(),
            f"/archive{trigger_number}",
        )
        write_files(source_directory, {"index": b"index"})
        changed_names = [f"{index:04}" for index in range(99, 2000, 100)]
        for name in (f"{index:04}" for index in range(2000)):
            (source_directory / name).mkdir()
            for index in range(0 if name in changed_names else 25):
                os.link(source_directory / "index", source_directory / name / str(index))

        def change_directories():
            for directory in (source_directory / name for name in changed_names):
                if trigger_number == 1:
                    directory.chmod(0o750)
                    write_files(directory, {"confidential": b"embargoed"})
                else:
                    directory.rmdir()
                    directory.symlink_to(outside_directory)

        if IS_CONTROL:
            change_directories()
        publisher = subprocess.Popen(
            [cluster.program, "publish", "--config", cluster.admin_config, source_directory, "--prefix", prefix],
            env={**cluster.environment, "RAYON_NUM_THREADS": "2"},
        )
        cluster.children.append(publisher)
        if not IS_CONTROL:
            while not is_reading_subdirectory(publisher, source_directory):
                require_condition(publisher.poll() is None, "the publish ended before it was seen scanning")
            publisher.send_signal(signal.SIGSTOP)
            change_directories()
            publisher.send_signal(signal.SIGCONT)
        exit_code = publisher.wait(120)
        outcomes.append(
            (
                exit_code,
                sum(get_response_status(cluster, f"{prefix}/{name}/confidential") == 200 for name in changed_names),
            )
        )

    assert not any(count for _, count in outcomes), (
        f"exit code and number of 20 confidential files that are served, by trigger: {outcomes}"
    )
