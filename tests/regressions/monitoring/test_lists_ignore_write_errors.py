"""BAK-5: the output of `takedown --list` is what an operator saves for `restore --takedown-content`.

With standard output on a full disk, `takedown --list`, `hold --list` and `settings` (without a final newline) write
nothing and exit with 0, so the saved file says that there are none. `history` and `ls` exit with 1. `--control` writes
to a disk with space.
"""

import subprocess
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import BINARY
from regressions.support.commands import run_checked, run_settings_command


@pytest.mark.bug("B57")
def test_lists_ignore_write_errors(cluster):
    cluster.publish_files({"debian/disputed": b"disputed"})
    run_checked(cluster, "takedown", "/debian/disputed")
    run_checked(cluster, "hold", "/debian")
    run_settings_command(cluster, 'roots."debian.example.org" = "/debian"')
    output_path = cluster.directory / "output" if IS_CONTROL else Path("/dev/full")
    silent_commands = []
    for command in ("takedown --list", "hold --list", "settings", "history", "ls"):
        with output_path.open("wb") as output:
            arguments = [BINARY, *command.split(), "--config", cluster.admin_config]
            result = subprocess.run(arguments, stdout=output, check=False)
        if result.returncode == 0 and output_path.stat().st_size == 0:
            silent_commands.append(command)
    assert not silent_commands, f"commands that exit with 0 and no output: {silent_commands}"
