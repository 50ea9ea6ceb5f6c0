"""BAK-5: the output of `takedown --list` is what an operator saves for `restore --takedown-content`.

With standard output on a full disk, `takedown --list`, `hold --list` and `settings` (without a final newline) write
nothing and exit with 0, so the saved file says that there are none. `history` and `ls` exit with 1. `--control` writes
to a disk with space.
"""

import subprocess
from pathlib import Path

from harness import BINARY, Cluster, report_result
from procedures import IS_CONTROL, apply_settings, run_checked

with Cluster() as cluster:
    cluster.publish_files({"debian/disputed": b"disputed"})
    run_checked(cluster, "takedown", "/debian/disputed")
    run_checked(cluster, "hold", "/debian")
    apply_settings(cluster, 'roots."debian.example.org" = "/debian"')
    output_path = cluster.directory / "output" if IS_CONTROL else Path("/dev/full")
    silent_commands = []
    for command in ("takedown --list", "hold --list", "settings", "history", "ls"):
        with output_path.open("wb") as output:
            arguments = [BINARY, *command.split(), "--config", cluster.admin_config]
            result = subprocess.run(arguments, stdout=output, check=False)
        if result.returncode == 0 and output_path.stat().st_size == 0:
            silent_commands.append(command)
    report_result(not silent_commands, f"commands that exit with 0 and no output: {silent_commands}")
