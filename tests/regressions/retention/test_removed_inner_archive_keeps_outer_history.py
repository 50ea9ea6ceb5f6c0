"""PUB-18 (limits any fix of B80): an archive keeps its history when an archive inside it is removed.

Trigger: /debian and /debian/dists are published in turn, 16 times each. /debian/dists is removed, /fedora is published
17 times, and `minimum_retention` (1 s here, 48 h by default) passes.
Expected: each of the 16 versions of /debian can be restored, although those of /debian/dists have expired.
--control leaves out the removal.
"""

import re

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import Cluster
from regressions.support.commands import run_checked
from regressions.support.http_client import fetch_path
from regressions.support.waiting import wait_until


@pytest.mark.bug("B80")
def test_removed_inner_archive_keeps_outer_history():
    with Cluster(origin_settings=["publishing.minimum_retention=1s"]) as cluster:

        def publish_release(prefix, version):
            result = cluster.publish_files({"Release": f"{prefix} {version}".encode()}, "--prefix", prefix)
            return re.search(r"generation (\d+) confirmed", result.stdout)[1]

        generations = []
        for version in range(16):
            generations.append(publish_release("/debian", version))
            publish_release("/debian/dists", version)
        if not IS_CONTROL:
            run_checked(cluster, "remove", "/debian/dists")
        for version in range(17):
            publish_release("/fedora", version)
        if not IS_CONTROL:
            assert wait_until(lambda: "/debian/dists" not in run_checked(cluster, "history").stdout, 40)
            refused = cluster.run_command("rollback", generations[1], "--prefix", "/debian")
            assert "not retained for the archive /debian/dists" in refused.output
        # Oldest first, because each rollback is a version too.
        for version, generation in enumerate(generations):
            run_checked(cluster, "rollback", generation, "--prefix", "/debian", "--nested-archives", "keep")
            assert fetch_path(cluster, "/debian/Release")[-1] == f"/debian {version}".encode()
