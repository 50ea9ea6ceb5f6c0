"""PUB-18: an archive with a busy archive inside it cannot be rolled back to its second newest generation.

Trigger: /debian is published, /debian/security 16 times, and /debian again. Then /fedora is published 17 times, and
`minimum_retention` (1 s here, 48 h by default) passes.
Expected: /debian keeps its newest 16 generations, so one of them restores its content from before its last publish.
Got: its first generation expires because the inner ones count as its own, but those keep only /debian/security.
--control publishes /debian/security once.
"""

import re
import time

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import Cluster

INNER_PUBLISH_COUNT = 1 if IS_CONTROL else 16


@pytest.mark.bug("L59")
def test_inner_publishes_expire_outer_history():
    with Cluster(origin_settings=["publishing.minimum_retention=1s"]) as cluster:

        def publish_release(prefix, version):
            files = {"Release": f"{prefix} {version}".encode()}
            result = cluster.publish_files(files, "--prefix", prefix, "--delete", "--exclude", "/security")
            return int(re.search(r"generation (\d+) confirmed", result.stdout)[1])

        generations = [publish_release("/debian", "good")]
        generations += [publish_release("/debian/security", version) for version in range(INNER_PUBLISH_COUNT)]
        publish_release("/debian", "bad")
        for version in range(17):
            publish_release("/fedora", version)
        time.sleep(4)
        print(cluster.run_command("history").stdout)
        result = cluster.run_command("rollback", generations[-1], "--prefix", "/debian", "--dry-run")
        readable = [
            generation
            for generation in generations
            if cluster.run_command("ls", "/debian", "--generation", generation).returncode == 0
        ]
        assert bool(readable), (
            f"{len(readable)} of {len(generations)} earlier generations of /debian hold it; "
            f"rollback to its second newest: {result.output}"
        )
