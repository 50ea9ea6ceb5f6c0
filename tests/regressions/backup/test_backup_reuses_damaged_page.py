"""BAK-1: `backup` reports success although it has reused a damaged page, and `restore` then refuses the whole backup.

Trigger: one page of the record of removed paths is damaged, which no run needs to read. With --interrupted, the page is
from a run that ended before it replaced `catalog`, so the previous catalog is intact and `--verify` found nothing.
"""

import contextlib
import sqlite3

import pytest

from regressions.support.case import ARGUMENTS, require_condition
from regressions.support.cluster import Cluster
from regressions.support.commands import erase_origins, run_checked, start_origins
from regressions.support.http_client import fetch_responses
from regressions.support.waiting import wait_until

SETTINGS = ["consensus.catalog_cache_size=1MiB"]


def damage_page_without_names(backup):
    statement = """UPDATE pages SET record = zeroblob(500) WHERE id = (
        SELECT max(id) FROM pages WHERE substr(record, 1, 1) = x'00' AND NOT instr(record, ?) AND length(record) > 500)"""
    with contextlib.closing(sqlite3.connect(backup / "pages-1/pages.sqlite")) as connection, connection:
        require_condition(connection.execute(statement, [b"package-"]).rowcount == 1, "no page matches")


@pytest.mark.bug("L430")
@pytest.mark.bug("L430", "--interrupted")
def test_backup_reuses_damaged_page():
    is_interrupted = "--interrupted" in ARGUMENTS
    with Cluster(origin_settings=SETTINGS) as cluster:
        backup = cluster.directory / "backup"
        cluster.publish_files({f"pool/package-{index}": b"old" for index in range(3000)})
        run_checked(cluster, "backup", backup)
        first_catalog = (backup / "catalog").read_bytes()
        cluster.publish_files({"version": b"2"}, "--delete", "--max-delete", 3001)
        run_checked(cluster, "backup", backup)
        if is_interrupted:
            (backup / "catalog").write_bytes(first_catalog)
        damage_page_without_names(backup)

        result = cluster.run_command("backup", backup, *["--verify"] * is_interrupted)
        if result.returncode != 0:
            assert not is_interrupted and "backup --verify" in result.output, result.output
            run_checked(cluster, "backup", backup, "--verify")
        erase_origins(cluster)
        result = cluster.run_command("restore", "--replace-site", backup, config=cluster.origins[0]["config"])
        assert result.returncode == 0, result.output
        start_origins(cluster)
        assert wait_until(lambda: fetch_responses(cluster, ["/version"]) == [(200, b"2")], 60)
