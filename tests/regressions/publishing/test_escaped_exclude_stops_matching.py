r"""PUB-9: after the upgrade, an unchanged job publishes and deletes what its `--exclude` protected under 0.3.0.

Trigger: a pattern has a backslash escape and no wildcard, such as `staff\ only`. Release 0.3.0 removed the backslash. This
release takes it literally, as rsync does, and the changelog's upgrade steps name only `{a,b}` and `a/**/d`.
Expected: the patterns still match, or the command is refused.
Got: exit 0 without a warning; the excluded directory is public, and the excluded archive is deleted.

--control writes the patterns without backslashes.
"""

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import BINARY, Cluster, get_release_binary, write_files
from regressions.support.commands import run_checked, upgrade_stopped_site
from regressions.support.http_client import fetch_path

PATTERNS = ("staff only", "/c++") if IS_CONTROL else (r"staff\ only", r"/c\+\+")
EXPECTED = {"/staff%20only/salaries": 404, "/c++/manual": 200}


@pytest.mark.bug("L36")
def test_escaped_exclude_stops_matching():
    with Cluster(binary=get_release_binary("SPLITKEY_0_3")) as cluster:

        def fetch_statuses():
            return {path: fetch_path(cluster, path)[0] for path in EXPECTED}

        source = cluster.directory / "source"
        write_files(source, {"hello.txt": b"hello\n", "staff only/salaries": b"confidential"})
        cluster.publish_files({"manual": b"manual"}, "--prefix", "/c++")
        job = ("publish", source, "--delete", *(f"--exclude={pattern}" for pattern in PATTERNS))
        run_checked(cluster, *job)
        require_condition(fetch_statuses() == EXPECTED, "the patterns do not match under 0.3.0")
        upgrade_stopped_site(cluster, BINARY)
        result = cluster.run_command(*job)
        statuses = fetch_statuses()
    assert statuses == EXPECTED, f"the job exited with {result.returncode}; got {statuses}"
