"""REP-12: whatever happens to an origin's blob index, audits delete the garbage and nothing else.

Trigger: a sole origin starts with an index that is intact, older than the catalog, damaged or absent.
"""

import contextlib
import shutil
import sqlite3
from pathlib import Path

import blake3
import pytest

from regressions.support.case import ARGUMENTS, require_condition
from regressions.support.cluster import Cluster
from regressions.support.commands import run_checked, start_origins
from regressions.support.fill_client import FillConnection
from regressions.support.waiting import wait_until

SETTINGS = [
    "consensus.catalog_cache_size=1MiB",
    "publishing.audit_interval=200ms",
    "publishing.retained_generations=2",
    "publishing.minimum_retention=0s",
]
LARGE_SIZE = 300_000


def create_files(version):
    """The large file is stored apart from any pack."""
    files = {f"pool/{index}": b"%d-%d" % (version, index) for index in range(1000)}
    return files | {"large": bytes([version]) * LARGE_SIZE}


def is_stored(origin, version):
    name = blake3.blake3(create_files(version)["large"]).hexdigest()
    return any(Path(origin["data_directory"], "blobs", name[:2]).glob(f"*{name[2:]}*"))


def publish_version(cluster, version, checkpoint_path):
    read_checkpoint = lambda: checkpoint_path.exists() and checkpoint_path.read_bytes()
    earlier = read_checkpoint()
    cluster.publish_files(create_files(version))
    require_condition(wait_until(lambda: read_checkpoint() != earlier, 120), "the index has a new checkpoint")


def edit_pages(directory, statement):
    for path in directory.glob("pages-*/pages.sqlite"):
        with contextlib.closing(sqlite3.connect(path)) as connection, connection:
            require_condition(connection.execute(statement).rowcount > 0, f"no row matches `{statement}`")


@pytest.mark.bug("X22", "--index", "intact")
@pytest.mark.bug("X22", "--index", "old")
@pytest.mark.bug("X22", "--index", "damaged")
@pytest.mark.bug("X22", "--index", "absent")
def test_audits_keep_the_retained_blobs():
    with Cluster(origin_settings=SETTINGS) as cluster:
        [origin] = cluster.origins
        index, old_index = Path(origin["data_directory"], "catalog/blob-index"), cluster.directory / "old-index"
        publish_version(cluster, 1, index / "checkpoint")
        cluster.kill_node(origin)
        shutil.copytree(index, old_index)
        start_origins(cluster)
        publish_version(cluster, 2, index / "checkpoint")
        cluster.kill_node(origin)
        if ARGUMENTS[1] in ("old", "absent"):
            shutil.rmtree(index)
        if ARGUMENTS[1] == "old":
            old_index.rename(index)
        if ARGUMENTS[1] == "damaged":
            edit_pages(index, "DELETE FROM pages WHERE substr(record, 1, 1) = x'00' AND id % 3 = 0")
        start_origins(cluster)

        cluster.publish_files(create_files(3))
        assert wait_until(lambda: not is_stored(origin, 1), 120)
        for version in (3, 2):
            if version == 2:
                run_checked(cluster, "rollback", run_checked(cluster, "history").stdout.splitlines()[-2].split()[0])
            directory, files = cluster.directory / f"export-{version}", create_files(version)
            result = cluster.run_command("export", directory)
            assert result.returncode == 0, result.output
            assert {path: (directory / path).read_bytes() for path in files} == files
            connection = FillConnection(cluster.edges[0], origin)
            connection.request_segments(blake3.blake3(files["large"]).digest(), LARGE_SIZE, [0])
            assert connection.is_response_content()
        is_rebuilt = "rebuilding the blob index" in Path(origin["log"]).read_text()
        assert ARGUMENTS[1] != "intact" or not is_rebuilt
