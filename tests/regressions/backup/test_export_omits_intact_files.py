"""PUB-21 (B53): `export` writes every file that is not lost, and names those that it cannot get.

Trigger: one bit flips in the only copy of one of 31 files, and `export` is the first to read it.
Expected: the 30 intact files, and the path of the damaged one.
Got: it omits intact files, and names no path. `--control` lets a request find the damage first.
"""

import pytest

from regressions.support.case import IS_CONTROL, log_line
from regressions.support.cluster import MIB, create_content
from regressions.support.consensus import ConsensusCluster
from regressions.support.disks import flip_bit, get_blob_path


@pytest.mark.bug("B62")
def test_export_omits_intact_files():
    files = {f"intact-{index}": create_content(index, 1000) for index in range(30)}
    content = create_content("damaged", MIB)
    with ConsensusCluster() as cluster:
        cluster.publish_files({**files, "damaged": content})
        flip_bit(get_blob_path(cluster.origins[0], content), 1000)
        if IS_CONTROL:
            cluster.fetch_path("/damaged")
        directory = cluster.directory / "export"
        result = cluster.run_command("export", directory, "--timeout", "5s")
        log_line(result.output)
        intact_count = sum((directory / name).exists() for name in files)
        is_named = "export/damaged" in result.output
        assert intact_count == len(files) and is_named, (
            f"exit code {result.returncode}, {intact_count} of {len(files)} intact files; the path is named: {is_named}"
        )
