"""P3, CRED-4: an edge that is cut off from the site while a removed origin begins a rehearsal serves the backup's content.

Trigger: an origin is removed, and deleted from every configuration. The edge sees the removal. Later it is cut off from the
site for 25 s, during which the removed machine rehearses `restore`. The site runs and confirms publishes throughout.
Expected: the edge refuses requests. Got: it polls the removed origin, adopts its cluster and serves the replaced version.
--control leaves the rehearsal out. Needs its own network namespace.
"""

import collections
import shutil
import subprocess
import time

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import Cluster, reserve_base_port
from regressions.support.commands import delete_origin_entry, run_checked
from regressions.support.http_client import fetch_when_available
from regressions.support.tcp_proxies import delay_origin_links


@pytest.mark.bug("W38")
def test_cut_off_edge_follows_rehearsal():
    with Cluster(origin_count=4) as cluster:
        *members, spare = cluster.origins
        port, backup_directory, edge = reserve_base_port(), cluster.directory / "backup", cluster.edges[0]
        delay_origin_links(cluster, [edge], port, 0)
        cluster.publish_files({"package": b"old"})
        run_checked(cluster, "backup", backup_directory)
        run_checked(cluster, "origins remove", spare["name"])
        cluster.kill_node(spare)
        for path in [cluster.admin_config, edge["config"], *(member["config"] for member in members)]:
            delete_origin_entry(path, spare)
        cluster.publish_files({"package": b"new"})
        time.sleep(3)
        shutil.rmtree(spare["data_directory"])
        for member in members:
            delete_origin_entry(spare["config"], member)
        run_checked(cluster, "restore", "--rehearsal", backup_directory, config=spare["config"])
        ports = f"{port}-{port + len(members) - 1}"
        rule = f"tcp dport {ports} drop; tcp sport {ports} drop;"
        ruleset = f"table inet partition {{ chain input {{ type filter hook input priority 0; {rule} }}; }}"
        subprocess.run(["nft", ruleset], check=True)
        if not IS_CONTROL:
            cluster.start_node(spare)
            cluster.wait_until_ready(spare)
        time.sleep(25)
        cluster.publish_files({"package": b"newest"})
        outcomes = collections.Counter(fetch_when_available(cluster, "/package", timeout=0)[::2] for _ in range(3))
    assert all(status != 200 for status, _ in outcomes), f"after b'newest' was confirmed: {dict(outcomes)}"
