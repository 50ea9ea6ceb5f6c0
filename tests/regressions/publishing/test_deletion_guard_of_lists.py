"""PUB-10: the deletion guard gives a list the verdict of a full publish, although it reads only the listed paths."""

import shutil
import subprocess

import pytest

from regressions.support.case import ARGUMENTS
from regressions.support.cluster import write_files
from regressions.support.commands import run_checked
from regressions.support.rsync_job import FULL_COMPARISON_MESSAGE, RsyncJob

# More paths than one page of the catalog has sort before the others.
FILES = {
    **{f"a/{index % 50}/{index}": b"x" for index in range(5000)},
    **{f"images/{index}": b"image %d" % index for index in range(30)},
    **{f"snapshots/{name}/{index}": b"x" for name in ("20260101", "20260102") for index in range(800)},
    **{f"vendor/{index}": b"x" for index in range(1000)},
}
# A pattern of files, a directory that goes too, and whether a publish refuses that.
DELETIONS = [
    ("images/*", None, True),
    ("images/[!0]*", None, True),
    ("vendor/*", "vendor", True),
    ("a/[0-3]?/*", None, True),
    ("**/[0-9]*", None, True),
    ("images/1*", None, False),
    ("a/7/*", "a/7", False),
    ("snapshots/20260101/*", "snapshots/20260101", False),
]


@pytest.mark.bug("L609", "--trusted")
@pytest.mark.bug("L609", "--remove-from")
def test_list_gets_verdict_of_full_publish(cluster, tmp_path):
    upstream, removals = tmp_path / "upstream", tmp_path / "removals"
    job = RsyncJob(cluster, f"{upstream}/")
    for pattern, directory, is_refused in DELETIONS:
        write_files(upstream, {name: content for name, content in FILES.items() if not (upstream / name).exists()})
        exit_code, output = job.run()
        assert exit_code == 0, output
        paths = [path for path in upstream.glob(pattern) if path.is_file()]
        for path in paths:
            path.unlink()
        if directory:
            shutil.rmtree(upstream / directory)
        if "--trusted" in ARGUMENTS:
            exit_code, output = job.run(publish_options=["--delete-after=1h", "--dry-run"])
        else:
            subprocess.check_call(["rsync", "-a", "--delete", f"{upstream}/", job.source])
            removals.write_text("".join(f"{path.relative_to(upstream)}\n" for path in paths))
            arguments = [job.source, "--prefix=/debian", "--remove-from", removals, "--dry-run"]
            result = cluster.run_command("publish", *arguments)
            exit_code, output = result.returncode, result.output
        full = cluster.run_command("publish", job.source, "--prefix=/debian", "--delete", "--dry-run")
        assert FULL_COMPARISON_MESSAGE not in output
        assert (exit_code, full.returncode, "--max-delete" in output) == (is_refused,) * 3, (pattern, output[-500:])
    removals.write_text("vendor\na\n")
    arguments = [job.source, "--prefix=/debian", "--remove-from", removals]
    assert cluster.run_command("publish", *arguments).returncode == 1
    run_checked(cluster, "publish", *arguments, "--max-delete=6000")
