"""BAK-5: edges ignore a site that is restored on a standby origin which their configuration lists.

Trigger: the edge's `origins` has a machine that was never a member, as docs/replication.md prescribes before `origins add`. The
only origin is lost, and the backup is restored on that machine.
Expected, as under 0.3.0: the site serves. docs/backup.md demands a restart of the edges only after `origins remove`.
Got: the edge has recorded the standby as removed, and resets every client.

--control restarts the edge after the restore.
"""

from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import Cluster, get_spare_port
from regressions.support.commands import run_checked
from regressions.support.http_client import fetch_when_available


@pytest.mark.bug("H80")
def test_restore_on_standby_gets_no_edges():
    with Cluster() as cluster:
        origin, edge, backup = cluster.origins[0], cluster.edges[0], cluster.directory / "backup"
        standby = {key: origin[key].replace(origin["name"], "standby") for key in ("name", "role", "config", "log")}
        standby["process_groups"] = []
        text = Path(origin["config"]).read_text().replace(origin["name"], "standby")
        for index, key in enumerate(("link_address", "metrics_address")):
            standby[key] = f"127.0.0.1:{get_spare_port(cluster, index)}"
            text = text.replace(origin[key], standby[key])
        run_checked(cluster, "enroll", "standby", "--role=origin", "--address", standby["link_address"])
        Path(standby["config"]).write_text(text)
        cluster.edit_config(edge, r"\Z", f'\n[[origins]]\nname = "standby"\naddress = "{standby["link_address"]}"\n')
        run_checked(cluster, "restart", config=edge["config"])
        run_checked(cluster, "backup", backup)

        cluster.kill_node(origin)
        cluster.origins = [standby]
        run_checked(cluster, "restore", "--replace-site", backup, config=standby["config"])
        cluster.start_node(standby)
        cluster.wait_until_ready(standby)
        if IS_CONTROL:
            run_checked(cluster, "restart", config=edge["config"])
        status, _, body = fetch_when_available(cluster, "/hello.txt")
    assert status == 200, f"status {status} within 30 s of the restore: {body}"
