"""P1 and P3 hold whatever the bucket does: a fault costs a 503, never a wrong byte, a 404 or a confirmed loss."""

import pytest

from regressions.support.bucket import PROMPT_COLLECTION, BucketCluster, S3Server
from regressions.support.cluster import KIB, MIB, create_content, write_files
from regressions.support.http_client import SlowDownload
from regressions.support.waiting import wait_until


def list_statuses(cluster, names):
    return [cluster.fetch_path(f"/{name}", timeout=30)[0] for name in names]


def is_failing_everywhere(cluster):
    return all(cluster.sum_metrics(origin, "origin_bucket_failing") for origin in cluster.origins)


@pytest.mark.parametrize("fault", ["hold", "reset", "throttle"])
def test_cached_content_is_served_during_an_outage(fault):
    warm = {f"warm/{index}": create_content(index, size) for index, size in enumerate([KIB, 9 * MIB, 300 * KIB])}
    cold = {f"cold/{index}": create_content(("cold", index), 4 * KIB) for index in range(6)}
    with S3Server() as server, BucketCluster(server) as cluster:
        cluster.publish_files(warm | cold | {"partial": create_content("partial", 9 * MIB)})
        cluster.check_files(warm)
        for _ in range(6):
            assert cluster.fetch_path("/partial", headers={"Range": "bytes=0-9"})[0] == 206
        cluster.proxy.faults["*"] = fault
        assert list_statuses(cluster, ["cold/0"]) == [503]
        assert wait_until(lambda: is_failing_everywhere(cluster), 60)
        request_count = cluster.proxy.request_counts["GET"]
        assert list_statuses(cluster, [*cold, "partial", "absent"]) == [503] * 7 + [404]
        assert cluster.proxy.request_counts["GET"] == request_count, "a refusal has waited for the bucket"
        for _ in range(3):
            for name, content in warm.items():
                assert cluster.fetch_path(f"/{name}")[:2] == (200, content)
        assert cluster.fetch_path("/partial", headers={"Range": "bytes=0-9"})[0] == 206
        assert "bucket" in cluster.run_command("status").stdout
        cluster.proxy.faults.clear()
        cluster.check_files(cold)
        assert cluster.get_store_report()["damaged_blob_count"] == 0


def test_download_waits_out_a_short_outage():
    content = create_content("image", 60 * MIB)
    with S3Server() as server, BucketCluster(server, 1) as cluster:
        cluster.publish_files({"image": content})
        cluster.proxy.delay = 0.3
        download = SlowDownload(cluster, cluster.edges[0], "/image", content, bytes_per_second=0)
        cluster.proxy.faults["*"], cluster.proxy.delay = "reset", 0
        assert wait_until(lambda: is_failing_everywhere(cluster), 20)
        cluster.proxy.faults.clear()
        assert download.finish_download() == "ok"


@pytest.mark.parametrize("fault", ["corrupt", "truncate"])
def test_wrong_replies_are_refused_until_they_end(fault):
    files = {"small": create_content(0, KIB), "large": create_content(1, 3 * MIB)}
    with S3Server() as server, BucketCluster(server, 1, origin_settings=PROMPT_COLLECTION) as cluster:
        cluster.publish_files(files)
        cluster.proxy.faults["GET"] = fault
        assert list_statuses(cluster, files) == [503, 503]
        cluster.proxy.faults.clear()
        cluster.check_files(files)
        assert wait_until(lambda: cluster.get_store_report()["damaged_blob_count"] == 0, 30)


@pytest.mark.parametrize("finder", ["read", "scrub"])
def test_next_publish_replaces_missing_truncated_and_wrong_objects(finder, tmp_path):
    files = {name: create_content(name, 300 * KIB) for name in ("missing", "truncated", "wrong")}
    files["packed"] = create_content("packed", KIB)
    settings = [*PROMPT_COLLECTION, "store.scrub_rate=100MiB"] * (finder == "scrub")
    write_files(tmp_path, files)
    with S3Server() as server, BucketCluster(server, 1, origin_settings=settings) as cluster:
        assert cluster.run_command("publish", tmp_path).returncode == 0
        keys = {name: server.find_keys(content)[0] for name, content in files.items()}
        server.delete_object(keys["missing"])
        server.write_object(keys["truncated"], server.read_object(keys["truncated"])[:-1])
        server.write_object(keys["wrong"], server.read_object(keys["wrong"])[::-1])
        server.write_object(keys["packed"], b"")
        if finder == "read":
            assert list_statuses(cluster, files) == [503] * 4
        assert wait_until(lambda: cluster.get_store_report().get("damaged_blob_count") == 4, 30)
        assert "missing or wrong in the bucket" in cluster.run_command("status").stdout
        assert "uploaded 4 blobs" in cluster.run_command("publish", tmp_path).output
        cluster.check_files(files)
        assert cluster.get_store_report()["damaged_blob_count"] == 0


@pytest.mark.parametrize("fault", ["throttle", "lose-reply"])
def test_publish_is_not_confirmed_while_writes_fail(fault):
    files = {"package": create_content("package", MIB)}
    with S3Server() as server, BucketCluster(server, 1, origin_settings=PROMPT_COLLECTION) as cluster:
        cluster.proxy.faults["PUT"] = fault
        publish = cluster.start_publish(files, "--timeout", "100ms")
        output = publish.communicate()[0]
        assert publish.returncode != 0 and "cannot write to the bucket" in output, output
        assert list_statuses(cluster, files) == [404]
        cluster.proxy.faults.clear()
        cluster.publish_files(files)
        cluster.check_files(files)
        assert wait_until(lambda: len(server.find_keys(files["package"])) == 1, 30), "failed uploads were not deleted"


def test_origin_with_another_bucket_stores_nothing_there():
    # The leader would write up to 256 KiB itself.
    files = {"package": b"content" * 40_000}
    with S3Server() as server, BucketCluster(server) as cluster:
        origin = cluster.origins[0]
        cluster.kill_node(origin)
        cluster.edit_config(origin, "mirror/site", "mirror/other")
        cluster.start_node(origin)
        cluster.wait_until_ready(origin)
        publish = cluster.start_publish(files, "--timeout", "1s", config=cluster.create_admin_config([origin]))
        output = publish.communicate()[0]
        assert publish.returncode != 0 and "is not this site's bucket" in output, output
        cluster.publish_files(files)
        cluster.check_files(files)
        assert server.list_objects("other/") == {} and cluster.get_store_report()["damaged_blob_count"] == 0


def test_origin_without_credentials_does_not_start():
    with S3Server() as server, BucketCluster(server, 1) as cluster:
        cluster.kill_node(cluster.origins[0])
        del cluster.environment["AWS_ACCESS_KEY_ID"], cluster.environment["AWS_SECRET_ACCESS_KEY"]
        result = cluster.run_command("origin", config=cluster.origins[0]["config"], timeout=30)
        assert result.returncode != 0 and "no credentials for s3://mirror/site" in result.output, result.output
