"""PUB-18 (L59 during an upgrade): an archive with a busy one inside it loses every earlier generation.

Trigger: one origin of 0.4.0 stays stopped. /debian is published, /debian/security 16 times, /fedora 17 times, /debian again,
and /fedora 17 times. `minimum_retention` (1 s here, 48 h by default) passes after each step.
Expected: some generation restores /debian as it was before its last publish. Got: none.
--control upgrades every origin.
"""

import re
import time

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import BINARY, get_release_binary
from regressions.support.commands import upgrade_all_but_last_origin
from regressions.support.consensus import ConsensusCluster


@pytest.mark.bug("L67")
def test_mixed_cluster_forgets_outer_archive():
    old_binary = get_release_binary("SPLITKEY_0_4")
    with ConsensusCluster(5, 1, origin_settings=["publishing.minimum_retention=1s"], binary=old_binary) as cluster:

        def publish_releases(prefix, versions):
            results = [
                cluster.publish_files({"Release": f"{prefix} {version}".encode()}, "--prefix", prefix)
                for version in versions
            ]
            time.sleep(3)
            return [re.search(r"generation (\d+) confirmed", result.stdout)[1] for result in results]

        upgrade_all_but_last_origin(cluster, BINARY)
        if IS_CONTROL:
            cluster.start_node(cluster.origins[-1])
            cluster.wait_until_ready(cluster.origins[-1])
        generations = publish_releases("/debian", ["good"]) + publish_releases("/debian/security", range(16))
        publish_releases("/fedora", range(17))
        publish_releases("/debian", ["bad"])
        publish_releases("/fedora", range(17, 34))
        count = sum(
            cluster.run_command("ls", "/debian", "--generation", number).returncode == 0 for number in generations
        )
    assert count > 0, f"{count} of {len(generations)} earlier generations of /debian hold it"
