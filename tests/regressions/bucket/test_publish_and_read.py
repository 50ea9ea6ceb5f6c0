"""A site whose content is in a bucket serves every byte of it from origins with small caches."""

import concurrent.futures

from regressions.support.bucket import BucketCluster, S3Server
from regressions.support.cluster import KIB, MIB, create_content
from regressions.support.waiting import wait_until

SIZES = [0, 1, 64 * KIB, 64 * KIB + 1, 256 * KIB, 256 * KIB + 1, 2 * MIB, 2 * MIB + 1, 9 * MIB, 66 * MIB + 5]


def test_every_size_is_served_through_a_bounded_cache(tmp_path):
    files = {f"sized/{size}": create_content(size, size) for size in SIZES}
    files |= {f"small/{index}": create_content(index, 4 * KIB) for index in range(300)}
    with S3Server() as server, BucketCluster(server, origin_settings=["store.cache_size=16MiB"]) as cluster:
        cluster.proxy.request_counts.clear()
        cluster.publish_files(files)
        # One or two packs, and 1 + 1 + 1 + 2 + 10 parts of the five large files.
        assert cluster.proxy.request_counts["PUT"] in (16, 17)
        with concurrent.futures.ThreadPoolExecutor(4) as pool:
            responses = pool.map(lambda name: cluster.fetch_path(f"/{name}", timeout=60)[:2], files)
            assert [
                name for name, response in zip(files, responses, strict=True) if response != (200, files[name])
            ] == []
        name, start = f"sized/{SIZES[-1]}", 33 * MIB - 5
        response = cluster.fetch_path(f"/{name}", headers={"Range": f"bytes={start}-{start + 2 * MIB}"})
        assert response[:2] == (206, files[name][start : start + 2 * MIB + 1])
        assert cluster.fetch_path("/absent")[0] == 404
        for origin in cluster.origins:
            assert cluster.measure_directory(origin, "blobs") == 0
            assert wait_until(lambda origin=origin: 0 < cluster.measure_directory(origin, "cache") <= 16 * MIB, 10)

        assert "uploaded 0 blobs" in cluster.publish_files(files).output
        result = cluster.run_command("export", tmp_path / "copy")
        assert result.returncode == 0, result.output
        assert all((tmp_path / "copy" / name).read_bytes() == content for name, content in files.items())
