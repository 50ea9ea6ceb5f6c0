"""PUB-9: a job deletes an inner archive that it excludes, if the archive's own name is that of a secret.

Trigger: one job publishes a Git repository at /project/.git with `--include-secret .git`. The job at / has
project/index.html, and passes `--delete --exclude /project/.git`, which covers that whole archive.
Expected: the archive stays, as the manual says. Got: the job at / exits with 0, and /project/.git/HEAD is 404.
--control excludes /project instead.
"""

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.http_client import fetch_path


@pytest.mark.bug("L69")
def test_excluded_secret_archive_is_withdrawn(cluster):
    cluster.publish_files({"HEAD": b"ref: refs/heads/main\n"}, "--prefix", "/project/.git", "--include-secret", ".git")
    require_condition(fetch_path(cluster, "/project/.git/HEAD")[0] == 200, "/project/.git/HEAD is not served")
    pattern = "/project" if IS_CONTROL else "/project/.git"
    result = cluster.publish_files({"hello.txt": b"1", "project/index.html": b"1"}, "--delete", "--exclude", pattern)
    status = fetch_path(cluster, "/project/.git/HEAD")[0]
    assert status == 200, f"/project/.git/HEAD has status {status} after {result.output!r}"
