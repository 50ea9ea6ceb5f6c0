"""BAK-3: `backup` does not name a lost file that only an earlier generation has.

Trigger: the only origin's copy of a replaced file is corrupt.
Expected: `backup` saves the rest, names the file and exits 1.
Got: "the backup lacks 1 files that no origin has; publish them again", with no path, generation or hash.
--control does not replace the file.
"""

from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, log_line
from regressions.support.cluster import MIB, Cluster, create_content


@pytest.mark.bug("B16")
def test_backup_does_not_name_lost_old_file():
    with Cluster() as cluster:
        origin = cluster.origins[0]
        cluster.publish_files({"image.iso": create_content("old", 3 * MIB)})
        if not IS_CONTROL:
            cluster.publish_files({"image.iso": b"new"})
        blob_path = next(Path(origin["data_directory"]).glob(f"blobs/??/*-{3 * MIB}"))
        with open(blob_path, "r+b") as file:
            file.write(b"corrupt")
        result = cluster.run_command("backup", cluster.directory / "backup", "--timeout", "3s")
        log_line(result.output)
    is_named = "image.iso" in result.output or blob_path.name[:16] in result.output
    assert result.returncode == 1 and is_named, (
        f"`backup` exited with {result.returncode}; it names the file: {is_named}"
    )
