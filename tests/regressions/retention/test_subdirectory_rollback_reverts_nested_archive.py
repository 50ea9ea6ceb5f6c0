"""PUB-13: `rollback` refuses to revert several archives without `--prefix /`.

Trigger: one job publishes /debian and excludes /dists/security, which another job publishes. The first job's indexes are
rolled back with `--prefix /debian/dists`, which is inside one archive and contains the other.
Expected: exit 1, as for `--prefix /debian`. Without the fix, the other job's confirmed publish is undone without a warning.

--control uses `--prefix /debian`.
"""

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.http_client import fetch_path


@pytest.mark.bug("L53")
def test_subdirectory_rollback_reverts_nested_archive(cluster):
    inner_options = ("--prefix", "/debian/dists/security")
    outer_options = ("--prefix", "/debian", "--exclude", "/dists/security")
    cluster.publish_files({"InRelease": b"vulnerable"}, *inner_options)
    generation = cluster.publish_files({"dists/stable/InRelease": b"good"}, *outer_options).stdout.split()[1]
    cluster.publish_files({"dists/stable/InRelease": b"bad"}, *outer_options)
    cluster.publish_files({"InRelease": b"patched"}, *inner_options)
    result = cluster.run_command("rollback", generation, "--prefix", "/debian" if IS_CONTROL else "/debian/dists")
    body = fetch_path(cluster, "/debian/dists/security/InRelease")[2]
    assert body == b"patched", f"the nested archive has {body!r} after exit {result.returncode}: {result.output!r}"
