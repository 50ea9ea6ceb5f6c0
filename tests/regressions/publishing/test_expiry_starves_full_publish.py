"""ARC-3: the ends of `--delete-after` periods starve a full publish or a rollback, despite its claim.

Trigger: change lists have removed one file a second with `--delete-after`, so one path expires each second. A full
`publish --delete-after`, or a rollback, needs over a second: here by a round trip of 300 ms, elsewhere by its scan.
Expected: it commits once it has claimed the archive. Got: exit 3, because every expiry ignores the claim and conflicts.
--control lets the paths expire an hour later.
"""

import json

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL
from regressions.support.cluster import write_files
from regressions.support.commands import run_checked
from regressions.support.processes import create_distant_config

EXPIRY_COUNT, ONE_WAY_DELAY = 70, 0.15


@pytest.mark.bug("H607")
@pytest.mark.bug("H607", "--rollback")
def test_expiry_starves_full_publish(cluster, tmp_path):
    source, removals = tmp_path / "source", tmp_path / "removals"
    write_files(source, {"index": b"good"})
    packages = {str(index): b"package" for index in range(EXPIRY_COUNT)}
    cluster.publish_files({"index": b"good", **packages}, "--prefix", "/pypi")
    for index in reversed(range(EXPIRY_COUNT)):
        removals.write_text(f"{index}\n")
        options = ["--remove-from", removals, "--delete-after", f"{index + (3600 if IS_CONTROL else 1)}s", "--json"]
        result = run_checked(cluster, "publish", source, "--prefix", "/pypi", *options)
    cluster.publish_files({"index": b"bad"}, "--prefix", "/pypi")

    command = ["publish", source, "--delete-after", "3days"]
    if "--rollback" in ARGUMENTS:
        command = ["rollback", json.loads(result.stdout)["generation"]]
    config = create_distant_config(cluster, ONE_WAY_DELAY)
    result = cluster.run_command(*command, "--prefix", "/pypi", config=config)
    assert result.returncode == 0, f"after {result.duration} s: {result.output}"
