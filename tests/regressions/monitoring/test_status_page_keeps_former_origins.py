"""OPS-4: the status page reports the site's problems, and a change of origins needs no restart of the others.

Arguments: remove|move. After the manual's steps, the other origins' pages report for ever that the removed or moved
origin cannot be reached. After a move, `origins list` also shows the old address. `--control` restarts those origins.
"""

import shutil
import time
from pathlib import Path

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL
from regressions.support.cluster import Cluster
from regressions.support.commands import delete_origin_entry, run_checked


@pytest.mark.bug("B73", "remove")
@pytest.mark.bug("B73", "move")
def test_status_page_keeps_former_origins():
    with Cluster(origin_count=4) as cluster:
        *others, changed = cluster.origins
        old_address = changed["link_address"]
        if "remove" in ARGUMENTS:
            run_checked(cluster, "origins remove", changed["name"])
            cluster.kill_node(changed)
            for path in [cluster.admin_config, *(node["config"] for node in others + cluster.edges)]:
                delete_origin_entry(path, changed)
        else:
            cluster.kill_node(changed)
            shutil.rmtree(changed["data_directory"])
            for path in map(
                Path, [cluster.admin_config, *(node["config"] for node in cluster.origins + cluster.edges)]
            ):
                path.write_text(path.read_text().replace(old_address, old_address.replace("127.0.0.1", "127.0.0.2")))
            cluster.start_node(changed)
        for origin in others:
            run_checked(cluster, "reload", config=origin["config"])
        if "remove" not in ARGUMENTS:
            cluster.wait_until_ready(changed)
        for node in cluster.edges + (others if IS_CONTROL else []):
            run_checked(cluster, "restart", config=node["config"])
        time.sleep(12)
        failures = [
            f"the page of {origin['name']} says that an origin cannot be reached"
            for origin in others
            if "cannot be reached" in cluster.get_endpoint(origin, "/")
        ]
        for command in ("origins list", "status"):
            if old_address in run_checked(cluster, command).stdout:
                failures.insert(0, f"`{command}` shows {old_address}")
    assert not failures, f"failures: {failures}"
