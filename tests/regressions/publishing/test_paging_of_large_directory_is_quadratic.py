"""ARC-3, PUB-32: `ls -R`, `diff`, `remove`, `rollback` and `export` take quadratic time in the entries of one directory.

Trigger: one directory has 600,000 files, as a conda subdirectory or PyPI's `simple` does.
Expected: `ls -R` costs the origin about as much CPU time as a plain `ls`, which returns the same entries.
Got: several times as much, and four times more for twice the files. Each page of 4,096 paths is found by iterating from the
directory's first entry.
--control spreads the files over 600 directories for `ls -R`.
"""

import os

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import Cluster, write_files

FILE_COUNT, FILES_PER_GROUP = 600_000, 1000


def write_tree(directory, is_flat):
    for group_index in range(FILE_COUNT // FILES_PER_GROUP):
        parent = directory if is_flat else directory / str(group_index)
        write_files(parent, {f"package-{group_index}-0.conda": b"content"})
        for index in range(1, FILES_PER_GROUP):
            os.link(f"{parent}/package-{group_index}-0.conda", f"{parent}/package-{group_index}-{index}.conda")


def measure_cpu_ticks(cluster, *arguments):
    initial_ticks = cluster.get_usage(cluster.origins[0])["cpu_ticks"]
    result = cluster.run_command("ls", *arguments)
    require_condition(result.stdout.count("\n") >= FILE_COUNT, result.output[-300:])
    return cluster.get_usage(cluster.origins[0])["cpu_ticks"] - initial_ticks


@pytest.mark.bug("B621", xfail=True)
def test_paging_of_large_directory_is_quadratic():
    with Cluster() as cluster:
        for name in ("flat", "nested") if IS_CONTROL else ("flat",):
            write_tree(cluster.directory / name, name == "flat")
            result = cluster.run_command("publish", cluster.directory / name, "--prefix", f"/{name}")
            require_condition(result.returncode == 0, result.output)
        plain_ticks = min(measure_cpu_ticks(cluster, "/flat") for _ in range(3))
        recursive_ticks = min(measure_cpu_ticks(cluster, "-R", "/nested" if IS_CONTROL else "/flat") for _ in range(2))
    print(f"result: CPU ticks of the origin for ls {plain_ticks}, for ls -R {recursive_ticks}")
    assert recursive_ticks < 4 * plain_ticks
