"""PUB-8: a file that changes or vanishes fails the publish and is named.

Trigger: `rsync --delay-updates` replaces `InRelease` and `Packages` while `publish` scans the tree, as when two scheduled runs
overlap. SIGSTOP holds the publisher between the two files, in place of a slow disk. `--control` runs rsync before the publish.
Expected: a failure, or both files of one version.
Got: exit code 0, and the site has the old `InRelease` with the new `Packages`. A file whose hash is cached is never checked again.
"""

import contextlib
import os
import signal
import subprocess
import time
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import write_files
from regressions.support.programs import run_text_program

PATHS = ("dists/stable/InRelease", "dists/stable/main/binary-amd64/Packages")


def has_open_path(pid, path):
    with contextlib.suppress(OSError):
        return any(os.readlink(link) == str(path) for link in Path(f"/proc/{pid}/fd").iterdir())


@pytest.mark.bug("W9")
def test_publish_misses_file_replaced_during_scan(cluster):
    source, upstream = cluster.directory.resolve() / "debian", cluster.directory / "upstream"
    write_files(
        source,
        {
            **{path: b"old" for path in PATHS},
            **{f"dists/stable/main/file-{index}": b"x" for index in range(40_000)},
        },
    )
    write_files(upstream, {path: b"newer" for path in PATHS})
    time.sleep(4)  # Only the hashes of files older than 3 s are cached.
    arguments = (source, "--prefix", "/debian", "--delete-after", "3days")
    require_condition(cluster.run_command("publish", *arguments).returncode == 0, "the first publish failed")
    rsync_command = ("rsync", "-aH", "--delay-updates", f"{upstream}/", f"{source}/")
    if IS_CONTROL:
        run_text_program(*rsync_command, check=True)
    for _ in range(20):
        process = subprocess.Popen(
            [cluster.program, "publish", "--config", cluster.admin_config, *arguments], env=cluster.environment
        )
        while process.poll() is None and not has_open_path(process.pid, source / "dists/stable/main"):
            pass
        process.send_signal(signal.SIGSTOP)
        time.sleep(0.1)
        if has_open_path(process.pid, source / "dists/stable/main"):
            break
        process.send_signal(signal.SIGCONT)
        process.wait()
    else:
        require_condition(False, "SIGSTOP did not arrive during the scan")
    try:
        run_text_program(*rsync_command, check=True)
    finally:
        process.send_signal(signal.SIGCONT)
    exit_code = process.wait()
    bodies = {
        path: run_text_program(
            "curl",
            "--silent",
            "--fail",
            "--noproxy",
            "*",
            "--cacert",
            cluster.ca_certificate,
            f"https://localhost:{cluster.edges[0]['port']}/debian/{path}",
            check=True,
        ).stdout
        for path in PATHS
    }
    assert len(set(bodies.values())) == 1, f"publish exited with {exit_code}, and the site serves {bodies}"
