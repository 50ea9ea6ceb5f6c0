"""CRED-4, P3: running edges go on trusting a removed origin, and relay clients to it.

Trigger: the operator removes origin-2 and deletes it from every configuration file, as docs/replication.md says ("No
restart is needed"), and even reloads all nodes. The spare machine is then used to rehearse `restore` as a single origin.
Expected: "Edges stop trusting a removed origin", so clients get only the confirmed version.
Got: edges keep the `origins` list with which they started, and clients get the backup's version with status 200.
With --revoke (known bug K14), the spare origin also revokes the site's origins, and the edges obey it.
With --replace-site, the restore is no rehearsal. Edges that no longer list the machine must ignore that too.
--control restarts the edges after their configuration has changed.
"""

import collections
import shutil
import time
from pathlib import Path

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL
from regressions.support.cluster import Cluster
from regressions.support.commands import delete_origin_entry, run_checked
from regressions.support.http_client import fetch_when_available


@pytest.mark.bug("W7")
@pytest.mark.bug("W7", "--revoke")
@pytest.mark.bug("W619", "--replace-site")
def test_removed_origin_serves_old_content():
    with Cluster(origin_count=3, edge_count=2) as cluster:
        *members, spare = cluster.origins
        backup_directory, spare_admin_config = (
            cluster.directory / "backup",
            Path(cluster.admin_config).with_name("spare.toml"),
        )
        cluster.publish_files({"package": b"old"})
        run_checked(cluster, "backup", backup_directory)
        spare_admin_config.write_text("rehearsal = true\n" + Path(cluster.admin_config).read_text())
        run_checked(cluster, "origins remove", spare["name"])
        cluster.kill_node(spare)
        delete_origin_entry(cluster.admin_config, spare)
        for node in members + cluster.edges:
            delete_origin_entry(node["config"], spare)
            run_checked(
                cluster, "restart" if IS_CONTROL and node["role"] == "edge" else "reload", config=node["config"]
            )
        cluster.publish_files({"package": b"new"})
        time.sleep(10)

        shutil.rmtree(spare["data_directory"])
        for member in members:
            delete_origin_entry(spare["config"], member)
            delete_origin_entry(spare_admin_config, member)
        purpose = "--replace-site" if "--replace-site" in ARGUMENTS else "--rehearsal"
        run_checked(cluster, "restore", purpose, backup_directory, config=spare["config"])
        cluster.start_node(spare)
        cluster.wait_until_ready(spare)
        for member in members if "--revoke" in ARGUMENTS else ():
            run_checked(cluster, "revoke", member["name"], config=spare_admin_config)
        time.sleep(8)
        outcomes = collections.Counter(
            fetch_when_available(cluster, "/package", edge=edge, timeout=0)[::2] for edge in cluster.edges * 150
        )
    assert set(outcomes) == {(200, b"new")}, f"after b'new' was confirmed, clients got {dict(outcomes)}"
