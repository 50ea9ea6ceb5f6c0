"""PUB-18 (L59 after an upgrade): generations that release 0.3.0 narrowed to an inner archive expire the outer one's.

Trigger: on release 0.3.0, /debian is published once, /debian/security 15 times and /fedora 17 times. After the upgrade,
/debian is published again, then /fedora 17 times, and `minimum_retention` (1 s here, 48 h by default) passes.
Expected: some generation restores /debian as it was before its last publish. Got: none, because the 15 generations that
hold only /debian/security count as successors of the first.
--control runs the binary under test from the start.
"""

import re
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import BINARY, Cluster, get_release_binary
from regressions.support.commands import upgrade_stopped_site


@pytest.mark.bug("L65")
def test_narrowed_generations_expire_outer_history():
    initial_binary = BINARY if IS_CONTROL else get_release_binary("SPLITKEY_0_3")
    with Cluster(origin_settings=["publishing.minimum_retention=1s"], binary=initial_binary) as cluster:

        def publish_release(prefix, version):
            files = {"Release": f"{prefix} {version}".encode()}
            result = cluster.publish_files(files, "--prefix", prefix)
            return int(re.search(r"generation (\d+) confirmed", result.stdout)[1])

        def publish_other_archive(first_version):
            for version in range(first_version, first_version + 17):
                publish_release("/fedora", version)
            time.sleep(4)

        def count_readable_generations():
            return sum(
                cluster.run_command("ls", "/debian", "--generation", number).returncode == 0 for number in generations
            )

        generations = [publish_release("/debian", "good")]
        generations += [publish_release("/debian/security", version) for version in range(15)]
        publish_other_archive(0)
        upgrade_stopped_site(cluster, BINARY)
        time.sleep(2)
        require_condition(count_readable_generations(), "no generation holds /debian after the upgrade")
        publish_release("/debian", "bad")
        publish_other_archive(17)
        readable_count = count_readable_generations()
        assert readable_count > 0, f"{readable_count} of {len(generations)} earlier generations of /debian hold it"
