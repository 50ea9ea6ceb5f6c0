"""BAK-5 (from the fix of W7): running edges never use a site that is restored on an origin that was once removed.

Trigger: origin-2 is removed and kept as a spare. The other two are then lost, and the backup is restored on origin-2.
Edges ask only the lost origins whether it is a member again, although their configuration lists it.
Expected, and release 0.3.0: "The site serves once all of them run". Got: no download works until each edge restarts.
--control removes no origin.
"""

import time
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import Cluster
from regressions.support.commands import erase_origins, run_checked
from regressions.support.http_client import fetch_when_available


@pytest.mark.bug("H48")
def test_restore_on_removed_origin_gets_no_edges():
    with Cluster(origin_count=3) as cluster:
        *members, spare = cluster.origins
        directory = cluster.directory / "backup"
        if not IS_CONTROL:
            run_checked(cluster, "origins remove", spare["name"])
            cluster.kill_node(spare)
        time.sleep(3)
        run_checked(cluster, "backup", directory)
        erase_origins(cluster)
        text = Path(spare["config"]).read_text()
        for member in members:
            entry = f'[[origins]]\naddress = "{member["link_address"]}"\nname = "{member["name"]}"\n'
            require_condition(entry in text, f"{spare['config']} does not list {member['name']}")
            text = text.replace(entry, "")
        Path(spare["config"]).write_text(text)
        run_checked(cluster, "restore", "--replace-site", directory, config=spare["config"])
        cluster.start_node(spare)
        cluster.wait_until_ready(spare)
        status, _, body = fetch_when_available(cluster, "/hello.txt", timeout=30)
    assert status == 200, f"30 s after the restored origin became ready, a request got {status} {body}"
