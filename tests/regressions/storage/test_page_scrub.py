"""REP-2: damage to a page of the catalog is repaired while some copy of it remains.

Trigger: one page is damaged on the disk of every running origin, while it is in memory. The argument is their number.
Bug: nothing read the page, so the damage accumulated until no origin could serve its paths after a restart.
"""

import contextlib
import os
import sqlite3
from pathlib import Path

import pytest

from regressions.storage.test_catalog_on_disk import (
    DAMAGED_PATH,
    FILES,
    damage_page,
    find_wrong_responses,
    publish_catalog,
)
from regressions.support.case import ARGUMENTS, IS_CONTROL
from regressions.support.cluster import Cluster
from regressions.support.commands import crash_and_start_origins
from regressions.support.http_client import fetch_responses
from regressions.support.waiting import wait_until


def is_page_intact(origin):
    path = Path(origin["data_directory"], "catalog/pages-1/pages.sqlite")
    with contextlib.closing(sqlite3.connect(path)) as connection:
        return connection.execute("SELECT count(*) FROM pages WHERE record = zeroblob(500)").fetchone() == (0,)


@pytest.mark.bug("L373", "1")
@pytest.mark.bug("L373", "3")
def test_scrub_repairs_a_page_that_no_request_reads():
    with Cluster(int(ARGUMENTS[0]), origin_settings=["publishing.audit_interval=1s"]) as cluster:
        publish_catalog(cluster)
        for origin in [] if IS_CONTROL else cluster.origins:
            damage_page(origin)
        assert wait_until(lambda: all(map(is_page_intact, cluster.origins)), 60)
        crash_and_start_origins(cluster)
        expected = [(200, FILES[DAMAGED_PATH])] * 6
        assert wait_until(lambda: fetch_responses(cluster, [f"/{DAMAGED_PATH}"] * 6) == expected, 30)


@pytest.mark.bug("L374", "--zeroed")
@pytest.mark.bug("L374", "--truncated")
def test_idle_sole_origin_replaces_a_malformed_database():
    """The origin chose a new store, but wrote nothing there until the next MiB of log."""
    with Cluster(origin_settings=["publishing.audit_interval=1s"]) as cluster:
        publish_catalog(cluster)
        directory = Path(cluster.origins[0]["data_directory"], "catalog")
        old_snapshot = (directory / "snapshot").read_bytes()
        with (directory / "pages-1/pages.sqlite").open("r+b") as file:
            half_size = os.fstat(file.fileno()).st_size // 2
            if not IS_CONTROL and "--truncated" in ARGUMENTS:
                file.truncate(half_size)
            elif not IS_CONTROL:
                os.pwrite(file.fileno(), bytes(half_size), half_size)
        assert IS_CONTROL or wait_until(lambda: (directory / "snapshot").read_bytes() != old_snapshot, 60)
        crash_and_start_origins(cluster)
        assert wait_until(lambda: not find_wrong_responses(cluster), 30)
