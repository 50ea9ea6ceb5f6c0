"""REP-2: an origin that has replaced its damaged catalog needs no page of the earlier one.

Trigger: a page that only an expired generation has is lost on every origin, before one of them has applied the publish
that replaces it.
H261: that origin copied a later state, but its index of published blobs kept comparing with the unreadable one. Until a
restart, it left every fill and lease renewal of a newer blob unanswered, unless one of its own responses used that blob.
H262: `unreadable_pages` counted that page until a restart, instead of until the next scrub.
"""

import contextlib
import signal
import sqlite3
from pathlib import Path

import blake3
import pytest

from regressions.storage.test_catalog_on_disk import (
    DAMAGED_PATH,
    PATHS,
    SETTINGS,
    find_wrong_responses,
    publish_catalog,
)
from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import Cluster, create_content, signal_node
from regressions.support.commands import run_checked
from regressions.support.fill_client import FillConnection
from regressions.support.waiting import measure_wait_time

RETENTION_SETTINGS = ["publishing.retained_generations=1", "publishing.minimum_retention=0s"]


def delete_first_version_of_page(origin):
    path = Path(origin["data_directory"], "catalog/pages-1/pages.sqlite")
    with contextlib.closing(sqlite3.connect(path)) as connection, connection:
        first_id = "SELECT min(id) FROM pages WHERE instr(record, ?) AND substr(record, 1, 1) = x'00'"
        connection.execute(f"DELETE FROM pages WHERE id = ({first_id})", [Path(DAMAGED_PATH).name.encode()])


def has_one_generation(cluster):
    return len(run_checked(cluster, "history").stdout.splitlines()[1:]) == 1


def has_replaced_catalog(origin):
    return "replaced the damaged catalog" in Path(origin["log"]).read_text()


def is_filled(cluster, origin, content):
    with contextlib.suppress(TimeoutError):
        connection = FillConnection(cluster.edges[0], origin)
        connection.request_segments(blake3.blake3(content).digest(), len(content), [0])
        return connection.is_response_content()
    return False


@pytest.mark.bug("H261")
@pytest.mark.bug("H262", "--metric")
def test_origin_indexes_blobs_after_it_has_replaced_its_catalog():
    with Cluster(origin_count=3, origin_settings=SETTINGS + RETENTION_SETTINGS) as cluster:
        origin = cluster.origins[2]
        if "--metric" in ARGUMENTS:
            # A scrub at the other origins would restore the page from their memory.
            cluster.edit_config(origin, r"\[publishing\]\n", '[publishing]\naudit_interval = "1s"\n')
            require_condition(cluster.restart_node(origin).returncode == 0, "the origin has restarted")
        publish_catalog(cluster)
        # This also evicts the page.
        require_condition(not find_wrong_responses(cluster), "the files are served")
        signal_node(cluster, origin, signal.SIGSTOP)
        cluster.publish_files({DAMAGED_PATH: b"new"})
        # The other origins would send the page from their memory, so these files evict it.
        cluster.publish_files({f"filler/{path}": b"" for path in PATHS})
        wait_time = measure_wait_time(lambda: has_one_generation(cluster), 60)
        require_condition(wait_time is not None, "only the last generation is retained")
        for node in [] if IS_CONTROL else cluster.origins:
            delete_first_version_of_page(node)
        signal_node(cluster, origin, signal.SIGCONT)
        wait_time = measure_wait_time(lambda: IS_CONTROL or has_replaced_catalog(origin), 60)
        require_condition(wait_time is not None, "the origin has copied a later state")
        content = create_content("large", 1 << 20)
        cluster.publish_files({"large": content})
        assert measure_wait_time(lambda: is_filled(cluster, origin, content), 30) is not None
        if "--metric" in ARGUMENTS:
            assert measure_wait_time(lambda: cluster.sum_metrics(origin, "unreadable_pages") == 0, 30) is not None
