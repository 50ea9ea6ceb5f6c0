"""P3, and publishing.md: a publisher that loses to an overlapping one compares again.

Trigger: two runs of `publish current`, where `current` is a symlink to a snapshot. The first is slow (SIGSTOP during its upload).
The symlink moves to a new snapshot, and the second run is confirmed. `--control` makes `current` a directory that is replaced.
Expected: the first run fails, or compares `current` again and changes nothing.
Got: it loses the race, scans the symlink's earlier target again, and reverts the confirmed publish. Both runs exit with 0.
"""

import os
import signal
import subprocess
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, create_content, write_files
from regressions.support.programs import run_text_program


@pytest.mark.bug("L18")
def test_publish_retry_uses_stale_symlink_target(cluster):
    directory, current = cluster.directory, cluster.directory / "current"
    write_files(directory / "snapshot-1", {"Release": b"version 1", "image.iso": create_content(1, 200 * MIB)})
    write_files(directory / "snapshot-2", {"Release": b"version 2"})
    os.link(directory / "snapshot-1/image.iso", directory / "snapshot-2/image.iso")

    def select_snapshot(name):
        if current.exists():
            current.rename(directory / "previous")
        (directory / name).rename(current) if IS_CONTROL else current.symlink_to(name)

    select_snapshot("snapshot-1")
    first_run = subprocess.Popen(
        [cluster.program, "publish", "--config", cluster.admin_config, current], env=cluster.environment
    )
    while first_run.poll() is None and not os.listdir(f"{cluster.origins[0]['data_directory']}/blobs/staging"):
        time.sleep(0.001)
    first_run.send_signal(signal.SIGSTOP)
    try:
        require_condition("Release" not in cluster.run_command("ls").output, "the first run committed before SIGSTOP")
        select_snapshot("snapshot-2")
        second_run = cluster.run_command("publish", current)
        require_condition(second_run.returncode == 0, second_run.output)
    finally:
        first_run.send_signal(signal.SIGCONT)
    exit_code = first_run.wait()
    body = run_text_program(
        "curl",
        "--silent",
        "--fail",
        "--noproxy",
        "*",
        "--cacert",
        cluster.ca_certificate,
        f"https://localhost:{cluster.edges[0]['port']}/Release",
        check=True,
    ).stdout
    assert body == "version 2", (
        f"version 2 was confirmed, the first run then exited with {exit_code}, and the site serves {body!r}"
    )
