"""PUB-13: `rollback` refuses to revert several archives without `--prefix /`.

One job publishes /debian and excludes /security, which another job publishes at /debian/security. The manual's command
for undoing a bad publish of /debian also reverts the other job's later publish, exits with 0 and prints no warning.
The argument `keep` or `revert` is passed as `--nested-archives`.
`--control` publishes the second archive at /security.
"""

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL
from regressions.support.cluster import Cluster
from regressions.support.http_client import fetch_path


@pytest.mark.bug("L45")
@pytest.mark.bug("L45", "keep")
@pytest.mark.bug("L45", "revert")
def test_rollback_reverts_nested_archive():
    mode = next((argument for argument in ARGUMENTS if argument in ("keep", "revert")), None)
    with Cluster() as cluster:
        inner_prefix = "/security" if IS_CONTROL else "/debian/security"
        outer_options = ("--prefix", "/debian", "--delete-after", "3days", "--exclude", "/security")
        cluster.publish_files({"InRelease": b"vulnerable"}, "--prefix", inner_prefix)
        generation = cluster.publish_files({"InRelease": b"good"}, *outer_options).stdout.split()[1]
        cluster.publish_files({"InRelease": b"bad"}, *outer_options)
        cluster.publish_files({"InRelease": b"patched"}, "--prefix", inner_prefix)
        cluster.publish_files({"InRelease": b"new"}, "--prefix", inner_prefix.replace("security", "extra/ports"))
        options = ["--prefix", "/debian", "--hold"] + (
            [f"--nested-archives={mode}"] if mode else ["--delete-after=3days"]
        )
        exit_code = cluster.run_command("rollback", generation, *options).returncode
        prefixes = ("/debian", inner_prefix, inner_prefix.replace("security", "extra/ports"))
        responses = [fetch_path(cluster, f"{prefix}/InRelease") for prefix in prefixes]
        actual = [exit_code, *(body if status == 200 else status for status, _, body in responses)]
    expected = {
        None: [1, b"bad", b"patched", b"new"],
        "keep": [0, b"good", b"patched", b"new"],
        "revert": [0, b"good", b"vulnerable", 404],
    }["keep" if IS_CONTROL else mode]
    assert actual == expected, f"the exit code and the indexes of {prefixes} are {actual}, expected {expected}"
