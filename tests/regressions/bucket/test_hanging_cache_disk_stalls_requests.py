"""AVL-9: an origin waits for its hanging cache disk, although the bucket has the content. --control leaves the disk working."""

import contextlib
from pathlib import Path

import pytest

from regressions.support.bucket import DeployedBucketCluster, S3Server
from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import create_content
from regressions.support.disks import HangingDisk
from regressions.support.waiting import wait_until


@pytest.mark.bug("H243", xfail=True)
def test_hanging_cache_disk_stalls_requests():
    files = {name: create_content(name, 300_000) for name in ("first", "second")}
    with S3Server() as server, DeployedBucketCluster(server, origin_count=1) as cluster:
        origin = cluster.origins[0]
        cluster.publish_files(files)
        cluster.kill_node(origin)
        with contextlib.closing(HangingDisk(Path(origin["data_directory"]) / "cache")) as disk:
            cluster.start_node(origin)
            cluster.check_files(files)
            is_cached = wait_until(lambda: cluster.measure_directory(origin, "cache") >= 600_000, 30)
            require_condition(is_cached, "the origin's disk lacks the files")
            cluster.restart_origins()
            cluster.check_files({"first": files["first"]})
            if not IS_CONTROL:
                disk.start_fault()
            status, body, _ = cluster.fetch_path("/second", timeout=20)
    assert (status, body == files["second"]) == (200, True)
