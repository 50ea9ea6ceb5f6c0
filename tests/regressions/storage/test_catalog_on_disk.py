"""PUB-24, REP-2, REP-12: an origin serves a catalog that is on its disk and larger than its cache.

Trigger: 20,000 paths, a cache of 1 MiB, and one of: a power loss, a full disk, a damaged page.
Expected: every file and listing is right, or gives 503 while its page is unreadable on every origin. Never 404.
"""

import asyncio
import contextlib
import random
import re
import sqlite3
from pathlib import Path

import pytest

from regressions.support.case import ARGUMENTS, require_condition
from regressions.support.cluster import Cluster
from regressions.support.commands import crash_and_start_origins, start_origins
from regressions.support.disks import use_loop_disks
from regressions.support.http_client import fetch_paths, fetch_responses
from regressions.support.waiting import measure_wait_time

SETTINGS = ["consensus.catalog_cache_size=1MiB"]
PATHS = [f"pool/{index % 4}/libexample-package-{index:05}_1.2.3-4_amd64.deb" for index in range(20_000)]
FILES = {path: b"%d" % (index % 97) for index, path in enumerate(PATHS)}
DAMAGED_PATH = PATHS[7777]


def publish_catalog(cluster):
    cluster.publish_files(FILES)
    paths = [Path(origin["data_directory"], "catalog/snapshot") for origin in cluster.origins]
    require_condition(
        measure_wait_time(lambda: all(path.exists() and path.stat().st_size < 50_000 for path in paths), 30)
        is not None,
        "the snapshots have the commit",
    )


def find_wrong_responses(cluster, count=300):
    paths = random.Random(1).sample(PATHS[::2], count)
    responses = fetch_responses(cluster, [f"/{path}" for path in paths])
    return {path: response for path, response in zip(paths, responses, strict=True) if response != (200, FILES[path])}


def is_listing_complete(cluster, index):
    [(status, body)] = fetch_responses(cluster, [f"/pool/{index}/"])
    names = re.findall(r'href="(lib[^"]+)"', body.decode())
    return status == 200 and [f"pool/{index}/{name}" for name in names] == PATHS[index::4]


def damage_page(origin, damaged_path=DAMAGED_PATH):
    path = Path(origin["data_directory"], "catalog/pages-1/pages.sqlite")
    with contextlib.closing(sqlite3.connect(path)) as connection, connection:
        statement = "UPDATE pages SET record = zeroblob(500) WHERE instr(record, ?) AND substr(record, 1, 1) = x'00'"
        row_count = connection.execute(statement, [Path(damaged_path).name.encode()]).rowcount
    require_condition(row_count == 1, f"{row_count} pages have the path")


@pytest.mark.bug("X22", "--power-loss")
def test_catalog_exceeds_its_cache():
    with Cluster(origin_settings=SETTINGS) as cluster, use_loop_disks(cluster, cluster.origins, 128 << 20) as [disk]:
        [origin] = cluster.origins
        publish_catalog(cluster)
        cluster.publish_files({"last": b"last"})
        disk.drop_unsynced_writes()
        cluster.kill_node(origin)
        disk.unmount_disk()
        disk.mount_disk()
        start_origins(cluster)
        cluster.wait_until_ready(cluster.edges[0])
        assert measure_wait_time(lambda: fetch_responses(cluster, ["/last"]) == [(200, b"last")], 30) is not None
        assert find_wrong_responses(cluster) == {}
        assert is_listing_complete(cluster, 1)
        assert fetch_responses(cluster, [f"/{PATHS[5]}x"])[0][0] == 404
        files = {f"/{path}": content for path, content in FILES.items()}
        outcomes = asyncio.run(fetch_paths(cluster, cluster.edges[0], files, random.sample(list(files), 3000)))
        assert dict(outcomes) == {"ok": 3000}
        assert 0 < cluster.sum_metrics(origin, "page_cache_bytes") <= 1.1 * (1 << 20)


@pytest.mark.bug("X22", "--full-disk", "ext4")
@pytest.mark.bug("X22", "--full-disk", "xfs")
def test_origin_starts_on_a_full_disk():
    with (
        Cluster(origin_settings=SETTINGS) as cluster,
        use_loop_disks(cluster, cluster.origins, 320 << 20, ARGUMENTS[1]) as [disk],
    ):
        [origin] = cluster.origins
        publish_catalog(cluster)
        cluster.kill_node(origin)
        # SQLite truncates this file at a start, and another writer can take its blocks.
        (disk.path / "catalog/pages-1/pages.sqlite-shm").write_bytes(b"")
        disk.fill_disk()
        cluster.start_node(origin)
        assert measure_wait_time(lambda: not find_wrong_responses(cluster, 20), 30) is not None
        disk.remove_filler()
        cluster.publish_files({f"new/{path}": content for path, content in FILES.items()})
        stored_size = 1.5 * sum(len(path) for path in PATHS) * 2
        assert measure_wait_time(lambda: cluster.sum_metrics(origin, "page_store_bytes") > stored_size, 30) is not None
        crash_and_start_origins(cluster)
        assert measure_wait_time(lambda: not find_wrong_responses(cluster, 20), 30) is not None
        assert not list((disk.path / "catalog").glob("*.damaged"))


@pytest.mark.bug("X22", "--damaged", "1")
@pytest.mark.bug("X22", "--damaged", "3")
def test_damaged_page_never_gives_404():
    with Cluster(origin_count=int(ARGUMENTS[1]), origin_settings=SETTINGS) as cluster:
        publish_catalog(cluster)
        for origin in cluster.origins:
            cluster.kill_node(origin)
        for origin in cluster.origins[:2]:
            damage_page(origin)
        for origin in cluster.origins:
            cluster.start_node(origin)
        assert measure_wait_time(lambda: not find_wrong_responses(cluster, 20), 30) is not None
        statuses = set()

        def is_served():
            responses = fetch_responses(cluster, [f"/{DAMAGED_PATH}"] * 12)
            statuses.update(status for status, _ in responses)
            return set(responses) == {(200, FILES[DAMAGED_PATH])}

        if len(cluster.origins) == 1:
            assert not is_served() and statuses == {503}
            assert fetch_responses(cluster, ["/pool/1/"])[0][0] == 503
            assert cluster.run_command("ls", "/pool/0").returncode == 0
        else:
            assert measure_wait_time(is_served, 30) is not None and statuses <= {200, 503}
            assert measure_wait_time(lambda: is_listing_complete(cluster, 1), 30) is not None
        assert find_wrong_responses(cluster) == {}
        assert all(cluster.list_pids(origin) for origin in cluster.origins)
