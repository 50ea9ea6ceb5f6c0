"""`publish s3://` publishes a bucket's objects, and reads only those that have changed."""

import json

from regressions.support.bucket import BUCKET, BucketCluster, S3Server
from regressions.support.cluster import MIB, create_content
from regressions.support.commands import run_checked

URL = f"s3://{BUCKET}/source"


def list_paths(cluster):
    lines = run_checked(cluster, "ls", "/p", "-R", "--json").stdout.splitlines()
    return {entry["path"].removeprefix("/p/"): entry["type"] for entry in map(json.loads, lines)}


def test_bucket_is_published_and_then_only_its_changes_are_read():
    """The listing has two pages, and the image exceeds a pack."""
    files = {f"pool/{index}": b"%d" % index for index in range(1100)}
    files |= {"image": create_content(1, 70 * MIB), "empty": b"", "a+b/index": b"old"}
    with S3Server() as server, BucketCluster(server, is_configured=False) as cluster:
        for key, content in [*files.items(), (".env", b"secret"), ("a+b/", b"")]:
            server.write_object(f"source/{key}", content)
        server.write_object("source-other/file", b"outside")
        run_checked(cluster, "publish", URL, "--prefix=/p")
        assert list_paths(cluster) == dict.fromkeys(files, "file") | {"pool": "directory", "a+b": "directory"}
        cluster.check_files({f"p/{name}": files[name] for name in ("image", "empty", "pool/1099")})

        server.write_object("source/a+b/index", b"new")
        server.delete_object("source/pool/0")
        cluster.proxy.request_counts.clear()
        result = json.loads(run_checked(cluster, "publish", URL, "--prefix=/p", "--delete", "--json").stdout)
        assert (result["written"], result["removed"], cluster.proxy.request_counts["GET"]) == (1, 1, 2)

        changes = cluster.directory / "changes"
        changes.write_text(f"{URL}/pool/1\n")
        server.write_object("source/pool/1", b"listed")
        server.write_object("source/pool/2", b"not listed")
        cluster.proxy.request_counts.clear()
        run_checked(cluster, "publish", URL, "--prefix=/p", "--files-from", changes)
        assert cluster.proxy.request_counts["LIST"] == 0
        cluster.check_files({"p/a+b/index": b"new", "p/pool/1": b"listed", "p/pool/2": b"2"})

        for fault in ({"GET": "truncate"}, {"LIST": "throttle"}):
            cluster.proxy.faults = fault
            result = cluster.run_command("publish", URL, "--prefix=/p", "--delete")
            assert result.returncode == 1 and "source" in result.output, result.output
        cluster.check_files({"p/pool/2": b"2"})


def test_import_into_a_bucket_uses_every_origin():
    files = {f"{index}": create_content(index, 33 * MIB) for index in range(6)}
    with S3Server() as server, BucketCluster(server) as cluster:
        server.write_object("source/image", image := create_content("image", 70 * MIB))
        run_checked(cluster, "publish", URL)
        cluster.publish_files(files)
        for origin in cluster.origins:
            assert cluster.sum_metrics(origin, "bucket_bytes_total.*put") >= 33 * MIB
        cluster.check_files(files | {"image": image})
