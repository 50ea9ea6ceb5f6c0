"""REP-2, AVL-7: the cluster resumes by itself when all its origins are back.

Usage: SCRIPT crash|restart [--stop-rehearsal].
An origin is removed and deleted from every file, without a restart, as the manual allows.
Its machine then rehearses a restore, listing only itself. Later two of the site's three origins crash and return, or one
of its two restarts in place. The survivor still asks the removed origin for its log. `--control` leaves the rehearsal out.
"""

import shutil
import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL
from regressions.support.cluster import Cluster
from regressions.support.commands import delete_origin_entry, run_checked
from regressions.support.http_client import fetch_when_available


@pytest.mark.bug("H127", "crash")
@pytest.mark.bug("H127", "restart")
def test_recovery_surveys_removed_origin():
    with Cluster(origin_count=3 if "restart" in ARGUMENTS else 4) as cluster:
        *members, removed = cluster.origins
        run_checked(cluster, "origins remove", removed["name"])
        cluster.kill_node(removed)
        shutil.rmtree(removed["data_directory"])
        for path in [cluster.admin_config, *(node["config"] for node in members + cluster.edges)]:
            delete_origin_entry(path, removed)
        for member in members:
            delete_origin_entry(removed["config"], member)
        cluster.publish_files({"file": b"old"})
        run_checked(cluster, "backup", cluster.directory / "backup")
        if not IS_CONTROL:
            run_checked(cluster, "restore", "--rehearsal", cluster.directory / "backup", config=removed["config"])
            cluster.start_node(removed)
            cluster.wait_until_ready(removed)
        cluster.publish_files({"file": b"new"})
        if "restart" in ARGUMENTS:
            print(cluster.run_command("restart", "--timeout", "15s", config=members[1]["config"]).output)
        else:
            for member in members[1:]:
                cluster.kill_node(member)
            for member in members[1:]:
                cluster.start_node(member)
        time.sleep(3)
        if "--stop-rehearsal" in ARGUMENTS:
            cluster.kill_node(removed)
        status, _, body = fetch_when_available(cluster, "/file", timeout=20)
        print(cluster.run_command("origins list").output)
    assert (status, body) == (200, b"new"), f"status {status}, body {body[:80]!r}"
