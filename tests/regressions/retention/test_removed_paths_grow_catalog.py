"""PUB-24: the catalog's memory grows with each path that was ever removed.

Trigger: each publish replaces all files with as many of new names. Only one generation is retained.
Expected: the catalog's memory follows the number of live paths and the cache's size. Bug: 24 bytes more for each removed path.
The size is that of the snapshot, which stays in memory, plus that of the cached pages, because the origin's resident
memory varies by more than the growth.
--control alternates between two sets of names.
"""

from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.cluster import Cluster
from regressions.support.commands import run_checked

ROUND_COUNT, PATH_COUNT, MAX_BYTES_PER_PATH = 80, 2000, 8
SETTINGS = [
    "publishing.retained_generations=1",
    "publishing.minimum_retention=0s",
    "consensus.catalog_cache_size=512KiB",
]


@pytest.mark.bug("X22")
def test_removed_paths_grow_catalog():
    with Cluster(origin_settings=SETTINGS) as cluster:
        [origin] = cluster.origins
        snapshot_path, sizes, snapshots = Path(origin["data_directory"]) / "catalog/snapshot", [], []
        source_directory = cluster.directory / "source"
        package_directory = source_directory / "initial"
        package_directory.mkdir(parents=True)
        for index in range(PATH_COUNT):
            (package_directory / f"libexample-package-{index}_1.2.3-4_amd64.deb").write_bytes(b"package")
        for round_index in range(ROUND_COUNT):
            name = f"release-{round_index % 2 if IS_CONTROL else round_index}"
            package_directory = package_directory.rename(source_directory / name)
            run_checked(
                cluster, "publish", source_directory, "--prefix", "/debian", "--delete", "--max-delete", PATH_COUNT
            )
            snapshots.append(snapshot_path.read_bytes() if snapshot_path.exists() else b"")
            sizes.append(len(snapshots[-1]) + cluster.sum_metrics(origin, "page_cache_bytes"))
    log_line(f"sizes: {sizes}")
    earlier_size, later_size = max(sizes[: ROUND_COUNT // 2]), max(sizes[ROUND_COUNT // 2 :])
    for half in (snapshots[: ROUND_COUNT // 2], snapshots[ROUND_COUNT // 2 :]):
        require_condition(half[0] != half[-1], f"the origin wrote no snapshot in {len(half)} publishes")
    bytes_per_path = (later_size - earlier_size) / (ROUND_COUNT // 2 * PATH_COUNT)
    assert bytes_per_path < MAX_BYTES_PER_PATH, (
        f"the catalog's memory grew from {earlier_size} to {later_size} bytes, {bytes_per_path:.1f} for each removed path"
    )
