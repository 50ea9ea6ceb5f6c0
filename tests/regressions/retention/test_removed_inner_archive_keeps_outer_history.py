"""PUB-18 (limits any fix of B80): an archive keeps its history when an archive inside it is removed.

Trigger: /debian is published, and /debian/dists 16 times. /debian/dists is removed, /fedora is published 17 times, and
`minimum_retention` (1 s here, 48 h by default) passes.
Expected: /debian keeps its newest 16 generations, so the one before the removal still holds it.
--control leaves out the removal.
"""

import re
import time

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import Cluster
from regressions.support.commands import run_checked


@pytest.mark.bug("B80")
def test_removed_inner_archive_keeps_outer_history():
    with Cluster(origin_settings=["publishing.minimum_retention=1s"]) as cluster:

        def publish_release(prefix, version):
            result = cluster.publish_files({"Release": f"{prefix} {version}".encode()}, "--prefix", prefix)
            return re.search(r"generation (\d+) confirmed", result.stdout)[1]

        generations = [publish_release("/debian", 0)] + [
            publish_release("/debian/dists", version) for version in range(16)
        ]
        if not IS_CONTROL:
            run_checked(cluster, "remove", "/debian/dists")
        for version in range(17):
            publish_release("/fedora", version)
        time.sleep(4)
        count = sum(
            cluster.run_command("ls", "/debian", "--generation", number).returncode == 0 for number in generations
        )
    assert count >= 15, f"{count} of {len(generations)} earlier generations of /debian hold it"
