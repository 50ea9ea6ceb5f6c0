"""PUB-24: the catalog, which every origin holds in memory, grows with each path that was ever removed.

Trigger: each publish replaces all files with as many of new names. Only one generation is retained.
Expected: the catalog's size follows the number of live paths. Got: 24 bytes more for each removed path.
The size is that of the origin's snapshot, because its resident memory varies by more than the growth.
--control alternates between two sets of names.
"""

from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.cluster import Cluster
from regressions.support.commands import run_checked

ROUND_COUNT, PATH_COUNT, MAX_BYTES_PER_PATH = 80, 2000, 8


@pytest.mark.bug("X22")
def test_removed_paths_grow_catalog():
    with Cluster(origin_settings=["publishing.retained_generations=1", "publishing.minimum_retention=0s"]) as cluster:
        snapshot_path, sizes = Path(cluster.origins[0]["data_directory"]) / "catalog/snapshot", []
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
            sizes.append(snapshot_path.stat().st_size if snapshot_path.exists() else 0)
    log_line(f"snapshot sizes: {sizes}")
    earlier_size, later_size = max(sizes[: ROUND_COUNT // 2]), max(sizes[ROUND_COUNT // 2 :])
    require_condition(earlier_size > sizes[0], f"the origin wrote no snapshot in {ROUND_COUNT // 2} publishes")
    bytes_per_path = (later_size - earlier_size) / (ROUND_COUNT // 2 * PATH_COUNT)
    assert bytes_per_path < MAX_BYTES_PER_PATH, (
        f"the snapshot grew from {earlier_size} to {later_size} bytes, {bytes_per_path:.1f} for each removed path"
    )
