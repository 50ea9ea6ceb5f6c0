"""PUB-23: concurrent publishes write blobs into the space that `min_free_space` reserves.

Trigger: two publishers upload 8 files of 60 MiB each at once, to different prefixes. Either fits above the reserve, but not both.
Expected: blobs leave a tenth of the file system (1 GiB of ext4 on a loop device) free, so one publish is refused.
Got: each file is checked against the free space before any is written. Both publishes exit 0, and the reserve is mostly used.

--control runs the publishes one after the other. Needs root. All settings are defaults.
"""

import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from regressions.support.case import IS_CONTROL, log_line
from regressions.support.cluster import MIB, Cluster, create_content, write_files
from regressions.support.disks import use_loop_disks


@pytest.mark.bug("B13")
def test_concurrent_uploads_use_reserved_space():
    with Cluster() as cluster, use_loop_disks(cluster, cluster.origins, 1056 * MIB) as (disk,):
        statistics = os.statvfs(disk.path)
        reserved_size = statistics.f_blocks * statistics.f_frsize // 10
        log_line(f"{disk.get_free_size() // MIB} MiB is free")
        for name in "ab":
            write_files(
                cluster.directory / name,
                {f"{index}.deb": create_content((name, index), 60 * MIB) for index in range(8)},
            )
        with ThreadPoolExecutor(1 if IS_CONTROL else 2) as executor:
            results = list(
                executor.map(
                    lambda name: cluster.run_command(
                        "publish", cluster.directory / name, "--prefix", f"/{name}", "--timeout", "5s"
                    ),
                    "ab",
                )
            )
        for result in results:
            log_line(f"exit {result.returncode}: {result.output}")
        free_size = disk.get_free_size()
        assert free_size > reserved_size - 5 * MIB, (
            f"{free_size // MIB} MiB is free, and the reserve is {reserved_size // MIB} MiB; exit codes: {[result.returncode for result in results]}"
        )
