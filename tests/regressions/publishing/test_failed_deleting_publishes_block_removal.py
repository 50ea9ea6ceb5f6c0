"""REP-12 (H44): on full disks, a failing `publish --delete` uses up the log space that a large `remove` needs.

Trigger: another program fills the disks of all three origins (ext4 on loop devices). A job repeats a publish that replaces
4,500 packages, and fails each time, after it has staged its first batch of removals. The operator removes an archive of
4,500 paths to free space.
Expected: exit code 0. --control omits the publishes. Needs root. All settings are defaults.
"""

import collections
import time

import pytest

from regressions.support.case import IS_CONTROL, log_line
from regressions.support.cluster import MIB, Cluster, write_files
from regressions.support.disks import use_loop_disks


def create_packages(version):
    return {f"pool/main/libexample-package-{index}_{version}_amd64.deb": version.encode() for index in range(4500)}


@pytest.mark.bug("H57")
def test_failed_deleting_publishes_block_removal():
    with Cluster(origin_count=3) as cluster, use_loop_disks(cluster, cluster.origins, 128 * MIB) as disks:
        for prefix in "/current", "/obsolete":
            cluster.publish_files(create_packages("1.0"), "--prefix", prefix)
        time.sleep(3)
        for disk in disks:
            disk.fill_disk()
        source, exit_codes = cluster.directory / "source", collections.Counter()
        write_files(source, create_packages("2.0"))
        for _ in range(0 if IS_CONTROL else 24):
            options = ["--prefix", "/current", "--delete", "--max-delete", 5000, "--timeout", "1ms"]
            exit_codes[cluster.run_command("publish", source, *options).returncode] += 1
        log_line(f"exit codes of the publishes: {dict(exit_codes)}")
        result = cluster.run_command("remove", "/obsolete")
        assert result.returncode == 0, f"`remove` exited with {result.returncode}: {result.output}"
