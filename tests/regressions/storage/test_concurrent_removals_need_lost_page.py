"""CAT-3, AVL-7: two concurrent removals need a lost page that neither needs alone.

Trigger: a page is damaged on every origin, and nothing has read it yet. One `remove` names the only path of the next page,
and another the first path of the page after that. Their commits overlap, on links with a round trip of 0.3 s.
The scrub is off, because it would soon read the page of so small a catalog.
Expected: one of them is refused. Got: both are logged, and every path is refused from then on.
--control runs one after the other.
"""

import contextlib
import re
import sqlite3
from pathlib import Path

import pytest

from regressions.storage.test_catalog_on_disk import FILES, PATHS, damage_page, publish_catalog
from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.cluster import start_command
from regressions.support.commands import run_checked
from regressions.support.consensus import DeployedConsensusCluster
from regressions.support.waiting import wait_until


def list_leaf_paths(origin):
    """Returns the paths of each page of `pool/1`, in order."""
    path = Path(origin["data_directory"], "catalog/pages-1/pages.sqlite")
    with contextlib.closing(sqlite3.connect(path)) as connection:
        records = connection.execute("SELECT record FROM pages WHERE substr(record, 1, 1) = x'00'").fetchall()
    leaves = [[PATHS[int(index)] for index in re.findall(rb"package-(\d{5})_", record)] for (record,) in records]
    return sorted(paths for paths in leaves if paths and paths[0].startswith("pool/1/"))


@pytest.mark.bug("L941", xfail=True, strict=False)
def test_concurrent_removals_need_lost_page():
    with DeployedConsensusCluster(3, origin_settings=["publishing.scrub_rate=0"]) as cluster:
        publish_catalog(cluster)
        paths = [Path(origin["data_directory"], "catalog/blob-index/checkpoint") for origin in cluster.origins]
        require_condition(wait_until(lambda: all(path.exists() for path in paths), 30), "no checkpoints")
        proxies = cluster.route_through_proxies()
        for origin in cluster.origins:
            cluster.kill_node(origin)
        leaves = list_leaf_paths(cluster.origins[0])
        # A short page is stored in its parent, and is missing from `leaves`.
        triples = (leaves[index : index + 3] for index in range(10, len(leaves)))
        damaged_paths, first_paths, second_paths = next(
            triple for triple in triples if "".join(map("".join, triple)) in "".join(PATHS[1::4])
        )
        for origin in cluster.origins:
            damage_page(origin, damaged_paths[0])
            cluster.start_node(origin)
        for origin in cluster.origins:
            cluster.wait_until_ready(origin)
        run_checked(cluster, "remove", *(f"/{path}" for path in first_paths[1:]))
        for proxy in proxies.values():
            proxy.delay = 0.15
        logs = [Path(origin["log"]).read_text() for origin in cluster.origins]
        require_condition(not any("cannot read page" in log for log in logs), "an origin has read the page")
        processes = []
        for paths in (first_paths, second_paths):
            processes.append(start_command(cluster, "remove", f"/{paths[0]}", "--timeout=10s"))
            if IS_CONTROL:
                processes[-1].wait()
        for process in processes:
            log_line(process.communicate()[0], "exit code", process.returncode)
        assert cluster.fetch_until_answered(f"/{PATHS[0]}", 20)[:2] == (200, FILES[PATHS[0]])
