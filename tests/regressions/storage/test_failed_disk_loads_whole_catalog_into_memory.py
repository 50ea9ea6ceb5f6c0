"""CAT-1: an origin whose disk has failed copies the whole catalog into its memory.

Trigger: three origins with `catalog_cache_size = 8MiB` and a catalog of about 190 MB. The device of one fails every
request with EIO, and a publish changes 100 paths whose pages are not in that origin's memory.
Expected: its memory stays within the cache's size and the fixed allowance, whatever the catalog's size.
Got: it requests every page from a peer and keeps all in its write buffer, so it grows by over twice the catalog's size.

--control leaves the device intact.
"""

import os
import subprocess
import time
from pathlib import Path

import pytest

from regressions.storage.test_disk_error_kills_origin_with_sigbus import fail_device
from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, write_files
from regressions.support.consensus import ConsensusCluster
from regressions.support.disks import use_loop_disks
from regressions.support.waiting import wait_until

MAX_GROWTH_MIB = 150
PATHS = [f"{index % 100}/{index:0230}" for index in range(50_000)]


@pytest.mark.bug("B617")
def test_failed_disk_loads_whole_catalog_into_memory():
    with (
        ConsensusCluster(3, 1, origin_settings=["consensus.catalog_cache_size=8MiB"]) as cluster,
        use_loop_disks(cluster, cluster.origins[2:], 1200 * MIB) as (disk,),
    ):
        origin, directory = cluster.origins[2], cluster.directory / "source"
        cluster.admin_config = cluster.create_admin_config(cluster.origins[:2])
        write_files(directory, dict.fromkeys(PATHS, b"hello\n"))
        for index in range(12):
            result = cluster.run_command("publish", directory, "--prefix", f"/archive-{index}")
            require_condition(result.returncode == 0, result.output)
        time.sleep(6)
        cluster.stop_node(origin)
        cluster.start_node(origin)
        cluster.wait_until_ready(origin)
        time.sleep(3)
        subprocess.run(["sync", "-f", disk.path], check=True)
        with Path(origin["data_directory"], "catalog/pages-1/pages.sqlite").open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        initial_mib = cluster.get_usage(origin)["anonymous_mib"]

        def measure_growth():
            usage = cluster.get_usage(origin)
            require_condition("anonymous_mib" in usage, "the origin has exited")
            return usage["anonymous_mib"] - initial_mib

        if not IS_CONTROL:
            fail_device(disk)
        cluster.publish_files(dict.fromkeys(PATHS[::499], b"new"), "--prefix", "/archive-3")
        wait_until(lambda: measure_growth() > 2 * MAX_GROWTH_MIB, 12)
        assert measure_growth() <= MAX_GROWTH_MIB, f"{origin['name']} grew from {initial_mib} MiB"
