"""P3, CRED-4: an edge serves the old content of a removed origin's rehearsal, if the site has shrunk to one origin.

Trigger: the edge is cut off from the remaining origin from the removal of the other until that one rehearses `restore`.
With --three-origins, the site has three and the edge misses the removal of two, which rehearse together.
With --start-edge, the edge starts during the partition, with the removed origin still in its configuration.
With --upgrade, the site comes from release 0.3.0, so its history gets a name only just before the partition.
Expected: once the partition ends, the edge serves the confirmed version. Got: the backup's version.
--control has no partition, and the edge's configuration is up to date. Needs its own network namespace.
"""

import collections
import shutil
import subprocess
import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL
from regressions.support.cluster import BINARY, Cluster, get_release_binary, reserve_base_port
from regressions.support.commands import delete_origin_entry, run_checked, upgrade_stopped_site
from regressions.support.http_client import fetch_when_available
from regressions.support.tcp_proxies import delay_origin_links

IS_EDGE_STARTED = "--start-edge" in ARGUMENTS


@pytest.mark.bug("W7")
@pytest.mark.bug("W7", "--three-origins")
@pytest.mark.bug("W7", "--start-edge")
@pytest.mark.bug("W7", "--upgrade")
def test_rehearsal_displaces_small_site():
    binary = get_release_binary("SPLITKEY_0_3") if "--upgrade" in ARGUMENTS else BINARY

    with Cluster(origin_count=3 if "--three-origins" in ARGUMENTS else 2, binary=binary) as cluster:
        (member, *spares), (edge,) = cluster.origins, cluster.edges
        if "--upgrade" in ARGUMENTS:
            upgrade_stopped_site(cluster, BINARY)
            time.sleep(10)  # The origins raise the catalog format.
        port, backup_directory = reserve_base_port(), cluster.directory / "backup"
        delay_origin_links(cluster, cluster.edges, port, 0)
        cluster.publish_files({"package": b"old"})
        run_checked(cluster, "backup", backup_directory)
        time.sleep(1)
        ports = f"{port}-{port + len(spares)}"
        rule = f"tcp dport {ports} reject with tcp reset; tcp sport {ports} tcp flags & rst == 0 reject with tcp reset;"

        def set_partition(rule):
            ruleset = f"table inet partition {{ chain input {{ type filter hook input priority 0; {rule} }}; }}"
            subprocess.run(["nft", "flush ruleset; " + ruleset], check=True)

        set_partition("" if IS_CONTROL else rule)
        for spare in spares:
            run_checked(cluster, "origins remove", spare["name"])
            cluster.kill_node(spare)
            for path in [cluster.admin_config, member["config"]]:
                delete_origin_entry(path, spare)
            if IS_CONTROL or not IS_EDGE_STARTED:
                delete_origin_entry(edge["config"], spare)
        cluster.publish_files({"package": b"new"})
        for spare in spares:
            shutil.rmtree(spare["data_directory"])
            delete_origin_entry(spare["config"], member)
        run_checked(cluster, "restore", "--rehearsal", backup_directory, config=spares[0]["config"])
        for spare in spares:
            cluster.start_node(spare)
        for spare in spares:
            cluster.wait_until_ready(spare)
        set_partition("" if IS_CONTROL else rule.replace(ports, str(port)))
        if IS_EDGE_STARTED:
            cluster.kill_node(edge)
            cluster.start_node(edge)
        time.sleep(4)
        if not IS_CONTROL:
            status, _, body = fetch_when_available(cluster, "/package", timeout=0)
            assert status != 200, f"during the partition, the edge serves {body}"
        set_partition("")
        time.sleep(15)
        outcomes = collections.Counter(fetch_when_available(cluster, "/package", timeout=0)[::2] for _ in range(60))
    assert set(outcomes) == {(200, b"new")}, f"15 s after the partition: {dict(outcomes)}"
