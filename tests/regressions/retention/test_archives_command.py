"""publishing.md: `splitkey archives` lists, adds and removes archives, and changes no file."""

import json
import time

from regressions.support.commands import run_checked
from regressions.support.http_client import fetch_path


def list_archives(cluster):
    return {own["prefix"]: own for own in json.loads(run_checked(cluster, "archives", "--json").stdout)["archives"]}


def test_archives_command(cluster):
    start = int(time.time())
    first = cluster.publish_files({"index": b"1", "dists/Release": b"1"}, "--prefix", "/debian").stdout.split()[1]
    debian = list_archives(cluster)["/debian"]
    assert (debian["file_count"], debian["generations"]) == (2, [int(first)])
    assert start <= debian["last_publish"]["time"] <= time.time()

    run_checked(cluster, "archives add", "/debian/dists")
    archives = list_archives(cluster)
    assert [archives[prefix]["file_count"] for prefix in ("/debian", "/debian/dists")] == [1, 1]
    assert "/debian/dists" in run_checked(cluster, "archives list").stdout
    for action, path in [("add", "/debian/index"), ("add", "/absent"), ("remove", "/"), ("remove", "/debian/index")]:
        assert cluster.run_command(f"archives {action}", path).returncode == 1

    cluster.publish_files({"Release": b"2"}, "--prefix", "/debian/dists")
    run_checked(cluster, "archives remove", "/debian/dists")
    assert list(list_archives(cluster)) == ["/", "/debian"]
    assert fetch_path(cluster, "/debian/dists/Release")[-1] == b"2"
    run_checked(cluster, "rollback", first, "--prefix", "/debian")
    assert fetch_path(cluster, "/debian/dists/Release")[-1] == b"1"
