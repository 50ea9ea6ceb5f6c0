"""PUB-25, PUB-1, REP-3: with one voter full and one stopped, a publish confirms a file that has one copy.

Trigger: the full voter lacks /image. The second voter's disk fails, so it is stopped. The source is published again, with
no removal. After that exit 0, only the first voter's copy is lost.
Expected: the publish fails, or /image survives. Got: exit 0 without a warning, and then status 503.
--control starts the second voter, with its empty disk, before the publish.
"""

import pytest

from regressions.support.blob_disks import mount_blob_disk
from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, create_content, write_files
from regressions.support.commands import run_checked, run_logged
from regressions.support.consensus import ConsensusCluster
from regressions.support.disks import get_blob_path
from regressions.support.identity import start_nodes

IMAGE = create_content("image", 16 * MIB)


@pytest.mark.bug("L614", xfail=True)
def test_publish_counts_silent_voter():
    with ConsensusCluster(3) as cluster:
        first, second, full = cluster.origins
        mount_blob_disk(cluster, full, 10 * MIB)
        source = cluster.directory / "source"
        write_files(source, {"image": IMAGE, "index": b"old"})
        run_checked(cluster, "publish", source)
        require_condition(not get_blob_path(full, IMAGE).exists(), "the full voter has /image")

        cluster.kill_node(second)
        cluster.erase_disk(second)
        if IS_CONTROL:
            start_nodes(cluster, [second])
        write_files(source, {"index": b"new"})
        result = run_logged(cluster, "publish", source)
        if result.returncode != 0:
            assert not IS_CONTROL, result.output
            return
        holders = [origin["name"] for origin in cluster.origins if get_blob_path(origin, IMAGE).exists()]

        get_blob_path(first, IMAGE).unlink()
        if not IS_CONTROL:
            cluster.start_node(second)
        status, body, _ = cluster.fetch_until_answered("/image", 10)
        assert (status, body == IMAGE) == (200, True), f"exit code 0 with copies on {holders}: {result.output}"
