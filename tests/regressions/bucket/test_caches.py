"""The origins' caches add up, survive a restart, and are verified."""

from regressions.support.bucket import BucketCluster, S3Server
from regressions.support.cluster import KIB, create_content
from regressions.support.waiting import wait_until


def test_bucket_sends_once_what_fits_in_the_caches_together():
    files = {f"package/{index}": create_content(index, 200 * KIB) for index in range(150)}
    with S3Server() as server, BucketCluster(server, origin_settings=["store.cache_size=16MiB"]) as cluster:
        cluster.publish_files(files)
        for _ in range(2):
            cluster.check_files(files)
            cluster.restart_origins()
        assert cluster.proxy.response_sizes["GET"] <= 1.2 * sum(map(len, files.values()))


def test_cold_small_file_costs_one_request():
    files = {f"small/{index}": create_content(index, 4 * KIB) for index in range(30)}
    with S3Server() as server, BucketCluster(server) as cluster:
        cluster.publish_files(files)
        cluster.check_files(files)
        # On a busy machine, a read may be hedged.
        assert len(files) <= cluster.proxy.request_counts["GET"] <= 1.2 * len(files)


def test_several_disks_share_the_cache_and_corrupt_files_are_replaced():
    files = {f"package/{index}": create_content(index, 300 * KIB) for index in range(40)}
    disks = ", ".join(f'{{ directory = "data/{name}", size = "16MiB" }}' for name in ("a", "b", "../origin.toml/c"))
    settings = [f"store.cache_disks=[{disks}]"]
    with S3Server() as server, BucketCluster(server, 1, origin_settings=settings) as cluster:
        [origin] = cluster.origins
        cluster.publish_files(files)
        cluster.check_files(files)
        assert wait_until(lambda: sum(cluster.measure_directory(origin, name) for name in "ab") > 40 * 300 * KIB, 10)
        assert all(cluster.measure_directory(origin, name) > 0 for name in "ab")
        assert cluster.get_store_report()["failed_cache_disk_count"] == 1
        corrupt_paths = [path for path in cluster.list_files(origin, "a") if path.stat().st_size]
        for path in corrupt_paths:
            path.write_bytes(path.read_bytes()[::-1])
        cluster.restart_origins()
        assert wait_until(lambda: cluster.get_store_report()["cache_used_bytes"] > 40 * 300 * KIB, 10)
        cluster.proxy.request_counts.clear()
        cluster.check_files(files)
        assert len(corrupt_paths) <= cluster.proxy.request_counts["GET"] < len(files)
