"""REP-2, REP-12: an origin writes the pages that it has in memory again when their store is lost.

Trigger: the page store of a running sole origin is deleted or overwritten, and a publish makes a snapshot due.
Bug: the origin kept confirming publishes and never wrote those pages again, so its next start found no catalog.
"""

import shutil
from pathlib import Path

import pytest

from regressions.storage.test_catalog_on_disk import FILES, PATHS, find_wrong_responses, publish_catalog
from regressions.support.case import ARGUMENTS, IS_CONTROL
from regressions.support.http_client import fetch_responses
from regressions.support.waiting import measure_wait_time


def get_catalog_path(origin, name):
    return Path(origin["data_directory"], "catalog", name)


@pytest.mark.bug("L240", "--deleted")
@pytest.mark.bug("L240", "--overwritten")
def test_pages_in_memory_are_written_again(cluster):
    [origin] = cluster.origins
    publish_catalog(cluster)
    if not IS_CONTROL and "--deleted" in ARGUMENTS:
        shutil.rmtree(get_catalog_path(origin, "pages-1"))
    elif not IS_CONTROL:
        for path in get_catalog_path(origin, "pages-1").glob("pages.sqlite*"):
            with path.open("r+b") as file:
                file.write(bytes(path.stat().st_size))
    snapshot_path = get_catalog_path(origin, "snapshot")
    old_snapshot = snapshot_path.read_bytes()
    cluster.publish_files(FILES, "--prefix", "/new")
    assert measure_wait_time(lambda: snapshot_path.read_bytes() != old_snapshot, 30) is not None
    cluster.kill_node(origin)
    cluster.start_node(origin)
    assert measure_wait_time(lambda: not find_wrong_responses(cluster, 20), 30) is not None
    assert find_wrong_responses(cluster) == {}
    assert fetch_responses(cluster, [f"/new/{PATHS[0]}"]) == [(200, FILES[PATHS[0]])]
