"""REP-12: on a full disk, the removal of a large directory does not commit, and no removal or takedown commits after it.

Trigger: another program fills the origin's disk (ext4 on a loop device); `splitkey remove` of a directory with 40,000 packages.
Expected: "Removals commit on a full disk". At the least, a later removal or takedown of one file commits.
Got: the removal is staged path by path, exceeds the log's 4 MiB reservation, and exits 1. Every later removal and takedown,
the only command that frees space at once, exits 1 too.

With --long-paths, the removal exceeds even the space reserved for a catalog of this size, and may be refused.
--control omits the removal of the large directory. Needs root. All settings are defaults.
"""

import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, get_option, log_line
from regressions.support.cluster import MIB, Cluster, create_content
from regressions.support.disks import use_loop_disks
from regressions.support.http_client import fetch_responses

HAS_LONG_PATHS = "--long-paths" in ARGUMENTS


@pytest.mark.bug("H17")
@pytest.mark.bug("H17", "--long-paths")
def test_large_removal_on_full_disk_blocks_all_writes():
    with (
        Cluster(origin_count=get_option("--origins", 3)) as cluster,
        use_loop_disks(cluster, cluster.origins, 320 * MIB) as disks,
    ):
        cluster.publish_files(
            {
                f"pool/main/{index % 300}/libexample-package-{index}/libexample-package-{index}_1.2.3-4_amd64.deb": b"%d"
                % (index % 50)
                for index in range(40_000)
            },
            "--prefix",
            "/old/" + "d" * 250 if HAS_LONG_PATHS else "/old",
        )
        cluster.publish_files({"a.bin": create_content("a", MIB), "b.bin": create_content("b", 50 * MIB)})
        time.sleep(3)
        for disk in disks:
            disk.fill_disk()
        exit_codes = {}
        for command in [("remove", "/old"), ("remove", "/a.bin"), ("takedown", "/b.bin")][IS_CONTROL:]:
            result = cluster.run_command(*command)
            exit_codes[" ".join(command)] = result.returncode
            log_line(*command, f"exit {result.returncode} after {result.duration} s: {result.output}")
        statuses = [status for status, _ in fetch_responses(cluster, ["/a.bin", "/b.bin"])]
        assert statuses == [404, 404] and (HAS_LONG_PATHS or not any(exit_codes.values())), (
            f"exit codes: {exit_codes}; /a.bin and /b.bin answer {statuses}"
        )
