"""REP-2, AVL-7: the cluster resumes by itself when all its origins are back.

Two origins are removed, stopped and deleted from the members' files. One of them is started again, as after a reboot.
Two of the three members then crash and return. The survivor asks the removed origin for its report, and waits for the
other removed one, which that report lists. `--control` leaves both stopped.
"""

import time

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import Cluster
from regressions.support.commands import delete_origin_entry, run_checked
from regressions.support.http_client import fetch_when_available


@pytest.mark.bug("H127")
def test_recovery_waits_for_second_removed_origin():
    with Cluster(origin_count=5) as cluster:
        members, removed_origins = cluster.origins[:3], cluster.origins[3:]
        for removed in removed_origins:
            run_checked(cluster, "origins remove", removed["name"])
            cluster.kill_node(removed)
            for path in [cluster.admin_config, *(node["config"] for node in members + cluster.edges)]:
                delete_origin_entry(path, removed)
        if not IS_CONTROL:
            cluster.start_node(removed_origins[0])
        time.sleep(2)
        for member in members[1:]:
            cluster.kill_node(member)
        for member in members[1:]:
            cluster.start_node(member)
        time.sleep(3)
        status = fetch_when_available(cluster, "/hello.txt", timeout=20)[0]
        last_line = cluster.run_command("origins list").output.splitlines()[-1]
    assert status == 200, f"status {status}; {last_line}"
