"""REP-12: removals and takedowns commit on full disks, also after a mirror's job has kept trying to publish.

Trigger: another program fills the disks of all three origins (ext4 on loop devices). Two jobs repeat a publish, of 3,000 and
of 100 new packages, and fail each time. Each attempt stages its paths in the log's reserved space first.
--control omits the publishes. Needs root. All settings are defaults.
"""

import collections
import time

import pytest

from regressions.support.case import IS_CONTROL, get_option, log_line
from regressions.support.cluster import MIB, Cluster, create_content, write_files
from regressions.support.disks import use_loop_disks
from regressions.support.http_client import fetch_responses


@pytest.mark.bug("H44")
def test_failed_publishes_use_up_log_reserve():
    with Cluster(origin_count=3) as cluster, use_loop_disks(cluster, cluster.origins, 128 * MIB) as disks:
        cluster.publish_files({"a.bin": create_content("a", MIB), "b.bin": create_content("b", 20 * MIB)})
        time.sleep(3)
        for disk in disks:
            disk.fill_disk()
        for file_count, attempt_count in [] if IS_CONTROL else [(3000, 12), (100, get_option("--attempts", 100))]:
            source, exit_codes = cluster.directory / f"source-{file_count}", collections.Counter()
            write_files(
                source,
                {
                    f"pool/main/libexample-package-{index}_1.2.3-4_amd64.deb": b"%d" % index
                    for index in range(file_count)
                },
            )
            for _ in range(attempt_count):
                result = cluster.run_command(
                    "publish", source, "--prefix", f"/archive-{file_count}", "--timeout", "1ms"
                )
                exit_codes[result.returncode] += 1
                if result.duration > 5:
                    break
            log_line(f"{file_count} files: exit codes {dict(exit_codes)}; last: {result.duration} s, {result.output}")
        exit_codes = {}
        for command in [("remove", "/a.bin"), ("takedown", "/b.bin")]:
            result = cluster.run_command(*command)
            exit_codes[" ".join(command)] = result.returncode
            log_line(*command, f"exit {result.returncode} after {result.duration} s: {result.output}")
        statuses = [status for status, _ in fetch_responses(cluster, ["/a.bin", "/b.bin"])]
        assert statuses == [404, 404], f"exit codes: {exit_codes}; /a.bin and /b.bin answer {statuses}"
