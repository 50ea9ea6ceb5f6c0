"""CAT-1: an open publish stays in the origin's memory, outside `consensus.catalog_cache_size`.

Trigger: one publish of 2,000,000 paths. Expected: the origin's peak memory grows by at most the manual's 350 MiB and that cache.
--control publishes the same paths in 200 commands.
"""

import os
import re
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import DeployedCluster, write_files
from regressions.support.commands import run_checked

DIRECTORY_COUNT, ENTRIES_PER_DIRECTORY, CACHE_SIZE_MIB = 200, 10_000, 16


def get_peak_memory_mib(cluster):
    status = Path(f"/proc/{cluster.list_pids(cluster.origins[0])[0]}/status").read_text()
    return int(re.search(r"VmHWM:\s+(\d+)", status)[1]) // 1024


@pytest.mark.manual
@pytest.mark.bug("X801", xfail=True)
def test_open_publish_stays_in_memory():
    with DeployedCluster(origin_settings=[f"consensus.catalog_cache_size={CACHE_SIZE_MIB}MiB"]) as cluster:
        tree_directory, initial_memory_mib = cluster.directory / "tree", get_peak_memory_mib(cluster)
        for name in map(str, range(DIRECTORY_COUNT)):
            write_files(tree_directory / name, {"first": b"content"})
            for index in range(ENTRIES_PER_DIRECTORY):
                os.link(f"{tree_directory}/{name}/first", f"{tree_directory}/{name}/package-{index}.deb")
        for name in os.listdir(tree_directory) if IS_CONTROL else [""]:
            run_checked(cluster, "publish", tree_directory / name, "--prefix", f"/pool/{name}")
        assert get_peak_memory_mib(cluster) - initial_memory_mib <= 350 + CACHE_SIZE_MIB
