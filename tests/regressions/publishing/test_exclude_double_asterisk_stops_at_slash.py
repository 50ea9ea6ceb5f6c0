"""PUB-9: `--exclude` neither publishes nor deletes matches. publishing.md: "As in rsync, ... only `**` matches slashes".

Trigger: a pattern in which `**` is not a whole component, such as `/pool/**.iso` or `/**internal**`.
Expected: the files that rsync excludes with the same pattern are neither published nor deleted, or the pattern is refused.
Got: exit 0 without a warning. `**` acts as `*`, so excluded files are published, and `--delete` withdraws protected ones.
--control writes the same patterns with `**` as a whole component.
"""

import shutil
import subprocess

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import write_files
from regressions.support.commands import run_checked, run_logged
from regressions.support.http_client import get_response_status

PATTERNS = ["/pool/**/*.iso", "/**/*internal*"] if IS_CONTROL else ["/pool/**.iso", "/**internal**"]


@pytest.mark.bug("L14")
def test_exclude_double_asterisk_stops_at_slash(cluster):
    source_directory, rsync_directory = cluster.directory / "debian", cluster.directory / "rsync"
    write_files(source_directory, {"pool/main/a.deb": b"a", "pool/main/b.deb": b"b", "pool/main/local.iso": b"image"})
    run_checked(cluster, "publish", source_directory, "--prefix", "/debian")
    shutil.copytree(source_directory, rsync_directory)

    (source_directory / "pool/main/local.iso").unlink()
    write_files(source_directory, {"pool/internal/embargoed.deb": b"embargoed"})
    options = ["--delete", *(f"--exclude={pattern}" for pattern in PATTERNS)]
    if shutil.which("rsync"):
        subprocess.run(["rsync", "-a", *options, f"{source_directory}/", rsync_directory], check=True)
        require_condition(
            (rsync_directory / "pool/main/local.iso").exists() and not (rsync_directory / "pool/internal").exists(),
            "rsync does not match the patterns",
        )
    result = run_logged(cluster, "publish", source_directory, "--prefix", "/debian", *options)
    statuses = (
        get_response_status(cluster, "/debian/pool/internal/embargoed.deb"),
        get_response_status(cluster, "/debian/pool/main/local.iso"),
    )
    assert statuses == (404, 200), (
        f"exit {result.returncode}; the excluded new file gives {statuses[0]} (expected 404), the excluded published file {statuses[1]} (expected 200)"
    )
