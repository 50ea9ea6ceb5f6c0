"""PUB-9, docs/publishing.md ("unless it is in another archive"): a publish withdraws an excluded archive's secrets.

Trigger: /debian is published with `--include-secret .git`, and the job at / has `--exclude '/debian/**'`.
Expected: /debian/.git stays, as it does with `--exclude /debian`. Got: 404.
--control uses `--exclude /debian`.
"""

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.http_client import get_response_status


@pytest.mark.bug("L32")
def test_exclude_of_contents_deletes_inner_secret(cluster):
    files = {"Release": b"index", ".git/HEAD": b"ref: refs/heads/main\n"}
    cluster.publish_files(files, "--prefix", "/debian", "--include-secret", ".git")
    pattern = "/debian" if IS_CONTROL else "/debian/**"
    print(cluster.publish_files({"hello.txt": b"new"}, "--delete", "--exclude", pattern).output)
    statuses = {path: get_response_status(cluster, f"/debian/{path}") for path in files}
    assert set(statuses.values()) == {200}, f"with --exclude {pattern}: {statuses}"
