"""PUB-13: `rollback` restores a retained tree.

Trigger: a repository is published with `--include-secret .git`. It changes, and is rolled back without that option.
Expected: the earlier tree, or a refusal. Got: exit 0, with the newer reference but without the newer object.
--control passes --include-secret to the rollback too.
"""

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.commands import get_generation, run_logged
from regressions.support.http_client import get_response, get_response_status


@pytest.mark.bug("X8")
def test_rollback_keeps_changed_secret(cluster):
    inclusion = ["--include-secret", ".git"]
    files = {"index": b"index", ".git/HEAD": b"1", ".git/objects/1": b"1"}
    cluster.publish_files(files, "--prefix", "/site", *inclusion)
    generation = get_generation(cluster)
    cluster.publish_files(files | {".git/HEAD": b"2", ".git/objects/2": b"2"}, "--prefix", "/site", *inclusion)
    result = run_logged(cluster, "rollback", generation, "--prefix", "/site", *(inclusion if IS_CONTROL else []))
    actual = (
        result.returncode,
        get_response(cluster, "/site/.git/HEAD")[2],
        get_response_status(cluster, "/site/.git/objects/2"),
    )
    is_expected = actual == ((0, b"1", 404) if IS_CONTROL else (1, b"2", 200))
    assert is_expected, f"the exit code, the reference and the newer object's status are {actual}"
