"""PUB-25: `publish` of release 0.4.0 exits with 0 although one of its files has a single copy.

Trigger: the file vanishes from two disks of three, and the unchanged source is published at the third origin.
Expected: the file is uploaded, or the command is refused. --control publishes with this release.
"""

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import BINARY, create_content, get_release_binary, write_files
from regressions.support.commands import install_binary, run_checked
from regressions.support.consensus import DeployedConsensusCluster
from regressions.support.disks import get_blob_path
from regressions.support.waiting import wait_until


@pytest.mark.bug("L800")
def test_earlier_publisher_misses_lost_file():
    with DeployedConsensusCluster(origin_count=3) as cluster:
        content, source_directory = create_content(1, 300_000), cluster.directory / "source"
        write_files(source_directory, {"package": content})
        run_checked(cluster, "publish", source_directory)
        blob_paths = [get_blob_path(origin, content) for origin in cluster.origins]
        wait_until(lambda: all(path.exists() for path in blob_paths), 30)
        for path in blob_paths[1:]:
            path.unlink()
        install_binary(cluster, BINARY if IS_CONTROL else get_release_binary("SPLITKEY_0_4"))
        result = cluster.run_command(
            "publish", source_directory, config=cluster.create_admin_config(cluster.origins[:1])
        )
        copy_count = sum(path.exists() for path in blob_paths)
    assert result.returncode != 0 or copy_count >= 2, f"{copy_count} copies after: {result.output}"
