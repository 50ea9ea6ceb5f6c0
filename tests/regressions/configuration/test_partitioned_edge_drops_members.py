"""P3, CRED-4, AVL-7: an edge that missed a removal believes the spare origin's cluster, and drops the site's origins for good.

Trigger: the edge is cut off from the remaining members from the removal until the spare machine rehearses `restore`.
Expected: once the partition ends, the edge serves the confirmed version.
Got: only the backup's version, and nothing after the spare machine stops. --control has no partition.
Needs its own network namespace.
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


def count_outcomes(cluster, count):
    return collections.Counter(fetch_when_available(cluster, "/package", timeout=0)[::2] for _ in range(count))


@pytest.mark.bug("W7")
def test_partitioned_edge_drops_members():
    with Cluster(origin_count=3) as cluster:
        *members, spare = cluster.origins
        port, backup_directory = reserve_base_port(), cluster.directory / "backup"
        delay_origin_links(cluster, cluster.edges, port, 0)
        cluster.publish_files({"package": b"old"})
        run_checked(cluster, "backup", backup_directory)
        time.sleep(1)
        rule = (
            ""
            if IS_CONTROL
            else f"tcp dport {port}-{port + 1} reject with tcp reset; tcp sport {port}-{port + 1} tcp flags & rst == 0 reject with tcp reset;"
        )
        ruleset = f"table inet partition {{ chain input {{ type filter hook input priority 0; {rule} }}; }}"
        subprocess.run(["nft", ruleset], check=True)
        run_checked(cluster, "origins remove", spare["name"])
        cluster.kill_node(spare)
        for path in [cluster.admin_config, *(node["config"] for node in members + cluster.edges)]:
            delete_origin_entry(path, spare)
        cluster.publish_files({"package": b"new"})
        shutil.rmtree(spare["data_directory"])
        for member in members:
            delete_origin_entry(spare["config"], member)
        run_checked(cluster, "restore", "--rehearsal", backup_directory, config=spare["config"])
        cluster.start_node(spare)
        cluster.wait_until_ready(spare)
        time.sleep(4)
        subprocess.run(["nft", "delete table inet partition"], check=True)
        time.sleep(15)
        during_rehearsal = count_outcomes(cluster, 60)
        cluster.kill_node(spare)
        time.sleep(10)
        after_rehearsal = count_outcomes(cluster, 1)
    assert set(during_rehearsal + after_rehearsal) == {(200, b"new")}, (
        f"15 s after the partition: {dict(during_rehearsal)}; 10 s after the spare origin stopped: {dict(after_rehearsal)}"
    )
