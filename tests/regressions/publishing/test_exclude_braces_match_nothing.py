"""PUB-9: `--exclude` neither publishes nor deletes matches.

Trigger: a job of release 0.3.0, which expanded braces, passes `--exclude '/{internal,local}'`.
Expected: the pattern works or is refused. Got, with rsync's syntax alone: it matches nothing, so the excluded directory is
published and the protected one deleted.
--control gives one pattern for each directory.
"""

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import write_files
from regressions.support.commands import run_logged
from regressions.support.http_client import get_response_status


@pytest.mark.bug("L14")
def test_exclude_braces_match_nothing(cluster):
    cluster.publish_files({"index": b"index", "local/image": b"image"}, "--prefix", "/debian")
    source_directory = cluster.directory / "debian"
    write_files(source_directory, {"index": b"index", "internal/notes": b"notes"})
    patterns = ["/internal", "/local"] if IS_CONTROL else ["/{internal,local}"]
    options = [f"--exclude={pattern}" for pattern in patterns]
    result = run_logged(cluster, "publish", source_directory, "--prefix", "/debian", "--delete", *options)
    statuses = [get_response_status(cluster, f"/debian/{path}") for path in ("internal/notes", "local/image")]
    assert statuses == [404, 200], f"exit {result.returncode}; the excluded and the protected file give {statuses}"
