"""PUB-4: after `restore`, `--if-generation` exits with 3 although no later command overlaps.

Trigger: two jobs read the restored generation's number. The first publishes /a, which skips the lost history's numbers.
Expected, and release 0.3.0: the second publishes /b, and only a job at /a gets exit code 3. Got: 3 for both.
--control restarts the origin from its own disk.
"""

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import write_files
from regressions.support.commands import get_generation, run_checked, run_logged
from regressions.support.consensus import ConsensusCluster


@pytest.mark.bug("B37")
def test_if_generation_fails_across_restore():
    with ConsensusCluster() as cluster:
        origin, backup_directory = cluster.origins[0], cluster.directory / "backup"
        run_checked(cluster, "backup", backup_directory)
        cluster.kill_node(origin)
        if not IS_CONTROL:
            cluster.erase_disk(origin)
            run_checked(cluster, "restore", "--replace-site", backup_directory, config=origin["config"])
        cluster.restart_origins()
        options = ["--if-generation", get_generation(cluster), "--prefix"]
        cluster.publish_files({"index": b"first"}, *options, "/a")
        write_files(cluster.directory / "job", {"index": b"second"})
        exit_codes = [
            run_logged(cluster, "publish", cluster.directory / "job", *options, prefix).returncode
            for prefix in ("/b", "/a")
        ]
    assert exit_codes == [0, 3], f"the jobs at /b and /a exited with {exit_codes}"
