"""The manual's job that publishes rsync's list, and an upstream for it."""

import re
import shlex
import socket
import subprocess
from pathlib import Path

from regressions.support.case import require_condition
from regressions.support.cluster import find_free_port
from regressions.support.waiting import wait_until

MANUAL_PATH = Path(__file__).parents[3] / "docs/publishing.md"
FULL_COMPARISON_MESSAGE = "comparing the whole directory"


def is_listening(port):
    with socket.socket() as client:
        return client.connect_ex(("127.0.0.1", port)) == 0


def start_rsync_daemon(cluster, directory, config_path):
    port = find_free_port()
    config_path.write_text(f"use chroot = no\nuid = 0\ngid = 0\n[debian]\npath = {directory}\n")
    options = ["--daemon", "--no-detach", "--address=127.0.0.1", f"--port={port}", f"--config={config_path}"]
    cluster.children.append(subprocess.Popen(["rsync", *options], stdin=subprocess.DEVNULL))
    require_condition(wait_until(lambda: is_listening(port), 30), "the rsync daemon did not start")
    return port


class RsyncJob:
    """Copies `url` to `source`, and publishes that at /debian. Without `has_marks` it is the job of release 0.5.0."""

    def __init__(self, cluster, url, has_marks=True):
        self.cluster, self.source, self.list_path = cluster, cluster.directory / "source", cluster.directory / "changes"
        script = re.search(r"### The list of rsync\n\n```sh\n(.*?)```", MANUAL_PATH.read_text(), re.DOTALL)[1]
        self.script = "\n".join(line for line in script.splitlines() if has_marks or not line.startswith("echo"))
        self.url = url

    def start(self, rsync_options=("--delete",), publish_options=("--delete-after=3days",)):
        """The job is a process group of its own."""
        script = self.script
        for old, new in [
            ("--delete --itemize-changes", [*rsync_options, "--itemize-changes"]),
            ("rsync://upstream.example/debian/", [self.url]),
            (
                "splitkey publish --config admin.toml",
                [self.cluster.program, "publish", "--config", self.cluster.admin_config],
            ),
            ("/srv/debian/ ", [f"{self.source}/"]),
            ("/srv/debian ", [self.source]),
            ("--delete-after 3days", publish_options),
        ]:
            require_condition(old in script, f"the manual's job lacks {old!r}")
            script = script.replace(old, shlex.join(map(str, new)) + " ")
        return subprocess.Popen(
            ["sh", "-c", script],
            cwd=self.cluster.directory,
            env=self.cluster.environment,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            errors="replace",
            start_new_session=True,
        )

    def run(self, **options):
        """Returns the exit code and the output."""
        process = self.start(**options)
        output = process.communicate(timeout=280)[0]
        return process.returncode, output
