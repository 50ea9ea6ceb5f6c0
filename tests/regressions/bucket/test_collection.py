"""Collection deletes from the bucket what nothing needs, and nothing that is retained or being read."""

import re

import pytest

from regressions.support.bucket import PROMPT_COLLECTION, BucketCluster, S3Server
from regressions.support.cluster import KIB, MIB, create_content
from regressions.support.commands import get_generation, run_checked
from regressions.support.http_client import SlowDownload
from regressions.support.waiting import wait_until

REPLACE_ALL = ("--delete", "--max-delete", "1000")


def create_small_files(count):
    return {f"small/{index}": create_content(index, 4 * KIB) for index in range(count)}


def is_cached(cluster, content):
    paths = (path for origin in cluster.origins for path in cluster.list_files(origin, "cache"))
    return any(path.name.split(".")[0].endswith(f"-{len(content)}") for path in paths)


def test_replaced_content_is_deleted_after_its_last_reader_and_packs_are_compacted():
    small, image = create_small_files(100), create_content("image", 60 * MIB)
    settings = [*PROMPT_COLLECTION, "store.cache_size=16MiB"]
    with S3Server() as server, BucketCluster(server, origin_settings=settings) as cluster:
        cluster.publish_files(small | {"image": image})
        download = SlowDownload(cluster, cluster.edges[0], "/image", image)
        kept = dict(list(small.items())[:10])
        cluster.publish_files(kept, *REPLACE_ALL)
        assert wait_until(lambda: not server.find_keys(small["small/99"]), 60, 0.5)
        cluster.wait_for_rounds(2)
        assert server.find_keys(image)
        assert download.finish_download() == "ok"
        assert wait_until(lambda: list(server.list_objects().values()) == [10 * 4 * KIB], 60), server.list_objects()
        cluster.check_files(kept)


def test_delayed_deletion_spares_content_that_is_published_again():
    files = {"package": create_content("package", MIB), "index": b"index"}
    with S3Server() as server, BucketCluster(server, 1, origin_settings=PROMPT_COLLECTION) as cluster:
        cluster.publish_files(files, *REPLACE_ALL)
        [old_key] = server.find_keys(files["package"])
        assert wait_until(lambda: not server.find_keys(b"hello\n"), 60)
        cluster.wait_for_rounds(3)
        cluster.proxy.faults["DELETE"], delete_count = "hold", cluster.proxy.request_counts["DELETE"]
        cluster.publish_files({"index": b"index"}, *REPLACE_ALL)
        assert wait_until(lambda: cluster.proxy.request_counts["DELETE"] > delete_count, 60)
        cluster.publish_files(files)
        cluster.proxy.faults.clear()
        assert wait_until(lambda: old_key not in server.list_objects(), 60)
        cluster.wait_for_rounds(2)
        cluster.check_files(files)


def test_rollback_needs_no_upload_and_deletion_waits_for_its_delay():
    old, new = {"package": create_content("old", MIB)}, {"package": create_content("new", MIB)}
    settings = [*PROMPT_COLLECTION, "publishing.retained_generations=2", "store.deletion_delay=1h"]
    with S3Server() as server, BucketCluster(server, 1, origin_settings=settings) as cluster:
        cluster.publish_files(old)
        generation = get_generation(cluster)
        cluster.publish_files(new)
        cluster.wait_for_rounds(3)
        put_count = cluster.proxy.request_counts["PUT"]
        run_checked(cluster, "rollback", generation)
        cluster.check_files(old)
        assert cluster.proxy.request_counts["PUT"] == put_count
        assert cluster.proxy.request_counts["DELETE"] == 0 and server.find_keys(b"hello\n")


def test_takedown_purges_objects_packs_and_caches_and_can_be_lifted():
    secrets = {"secret/small": create_content("a", 5 * KIB), "secret/large": create_content("b", 3 * MIB)}
    files = create_small_files(50) | secrets
    with S3Server() as server, BucketCluster(server) as cluster:
        cluster.publish_files(files)
        cluster.check_files(secrets)
        assert wait_until(lambda: all(is_cached(cluster, content) for content in secrets.values()), 10)
        run_checked(cluster, "takedown", "/secret/small", "/secret/large")
        for content in secrets.values():
            assert wait_until(
                lambda content=content: not (server.find_keys(content) or is_cached(cluster, content)), 60
            )
        cluster.check_files(create_small_files(50))
        for blob_hash in re.findall("[0-9a-f]{64}", run_checked(cluster, "takedown", "--list").stdout):
            run_checked(cluster, "takedown", "--lift", blob_hash)
        assert "uploaded 2 blobs" in cluster.publish_files(files).output
        cluster.check_files(secrets)


def test_orphans_beyond_one_page_are_deleted_and_other_keys_stay():
    settings = [*PROMPT_COLLECTION, "publishing.audit_interval=1h"]
    with S3Server() as server, BucketCluster(server, 1, origin_settings=settings) as cluster:
        [recorded_key] = server.list_objects()
        directory = recorded_key.rsplit("/", 1)[0]
        other_keys = [f"{directory}/notes.txt", "site/0123456789abcd-0/00000000/0000000000000001.0"]
        for key in other_keys + [f"{directory}/{nonce:016x}.0" for nonce in range(1100)]:
            server.write_object(key, b"x")
        cluster.edit_config(cluster.origins[0], 'audit_interval = "1h"', 'audit_interval = "200ms"')
        cluster.restart_origins()
        assert wait_until(lambda: set(server.list_objects()) == {recorded_key, *other_keys}, 60, 0.5)


@pytest.mark.bug("B360")
def test_deletion_is_repeated_after_status_404_for_the_whole_request():
    secret = create_content("secret", MIB)
    with S3Server() as server, BucketCluster(server, 1) as cluster:
        cluster.publish_files({"secret": secret})
        # A collector forgets an object only once its epoch is closed, which takes three rounds.
        for index in range(3):
            cluster.publish_files({"other": create_content(index, MIB)})
            run_checked(cluster, "takedown", "/other")
            assert wait_until(lambda index=index: not server.find_keys(create_content(index, MIB)), 60)
        cluster.proxy.faults["DELETE"], delete_count = "no-bucket", cluster.proxy.request_counts["DELETE"]
        run_checked(cluster, "takedown", "/secret")
        assert wait_until(lambda: cluster.proxy.request_counts["DELETE"] > delete_count, 60)
        cluster.proxy.faults.clear()
        assert wait_until(lambda: not server.find_keys(secret), 60)
