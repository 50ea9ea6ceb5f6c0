"""OPS-4, OPS-9: an origin's cache of the bucket fills its disk by design, and `status` and an alert then warn for good.

The disk is smaller than the default `store.cache_size`, so the cache "shrinks to leave `publishing.min_free_space`".
Expected: no warning, as for an edge's cache. Got: `low_disk_space`, which says that publishes will fail, and under 15%
free, which is the condition of SplitkeyOriginDiskLow. --control sets a cache size that fits.
"""

import time

import pytest

from regressions.support.bucket import BucketCluster, S3Server
from regressions.support.case import IS_CONTROL, log_line
from regressions.support.cluster import MIB, create_content
from regressions.support.commands import get_cluster_status
from regressions.support.disks import use_loop_disks


@pytest.mark.bug("B641")
def test_bucket_cache_raises_disk_alert():
    settings = ("tagging.memory_cache_size=32MiB", f"store.cache_size={'64MiB' if IS_CONTROL else '100GiB'}")
    with (
        S3Server() as server,
        BucketCluster(
            server, origin_count=1, origin_settings=settings, edge_settings=("cache.disk_size=64MiB",)
        ) as cluster,
        use_loop_disks(cluster, cluster.origins, 256 * MIB) as disks,
    ):
        for index in range(20):
            files = {f"image-{index}": create_content(index, 16 * MIB)}
            cluster.publish_files(files)
            cluster.check_files(files)
            time.sleep(0.3)
        time.sleep(10)
        problems = [
            problem for problem in get_cluster_status(cluster)["problems"] if problem["kind"] == "low_disk_space"
        ]
        log_line(f"{disks[0].get_free_size() // MIB} MiB are free", problems)
    assert not problems, f"a healthy origin has {problems}"
