"""PUB-18 (L59 during an upgrade): an archive with a busy one inside it loses every earlier generation.

Trigger: one follower runs release 0.4.0. /debian is published, /debian/security 16 times, /fedora 17 times, /debian again,
and /fedora 17 times. `minimum_retention` (1 s here, 48 h by default) passes after each step.
Expected: some generation restores /debian as it was before its last publish. Got: none.
--control upgrades every origin.

The bug was found with an earlier release in the place of 0.4.0.
"""

import re
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import BINARY, get_release_binary
from regressions.support.commands import install_binary
from regressions.support.consensus import ConsensusCluster


@pytest.mark.bug("L67")
def test_mixed_cluster_forgets_outer_archive():
    old_binary = get_release_binary("SPLITKEY_0_4")
    with ConsensusCluster(3, 1, origin_settings=["publishing.minimum_retention=1s"], binary=old_binary) as cluster:

        def publish_releases(prefix, versions):
            results = [
                cluster.publish_files({"Release": f"{prefix} {version}".encode()}, "--prefix", prefix)
                for version in versions
            ]
            time.sleep(3)
            return [re.search(r"generation (\d+) confirmed", result.stdout)[1] for result in results]

        for origin, binary in zip(cluster.origins, [BINARY, BINARY, BINARY if IS_CONTROL else old_binary], strict=True):
            cluster.kill_node(origin)
            time.sleep(3)
            install_binary(cluster, binary)
            cluster.start_node(origin)
            cluster.wait_until_ready(origin)
        generations = publish_releases("/debian", ["good"]) + publish_releases("/debian/security", range(16))
        publish_releases("/fedora", range(17))
        publish_releases("/debian", ["bad"])
        publish_releases("/fedora", range(17, 34))
        require_condition(cluster.find_leader() in cluster.origins[:2], "the last origin is the leader")
        count = sum(
            cluster.run_command("ls", "/debian", "--generation", number).returncode == 0 for number in generations
        )
    assert count > 0, f"{count} of {len(generations)} earlier generations of /debian hold it"
