"""UPG-6, REP-16, AVL-7: an edge that was upgraded before the origins never serves again after their replacement.

The edge is upgraded first, as "in any order" allows. While it is stopped, the site's origin of 0.4.0 is replaced by
a machine with the new release, through `origins add` and `origins remove`. The edge starts with a configuration that
lists the new origin. It refuses that origin, also after further restarts, and neither its log, `status` nor `doctor`
gives the cause.

With --running the edge serves throughout the replacement, the new origin runs 0.4.0 too, and the edge fails at its
next start. The control leaves the edge on 0.4.0 until its last start.
"""

import shutil
import time
from pathlib import Path

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, log_line, require_condition
from regressions.support.cluster import BINARY, get_release_binary
from regressions.support.commands import install_binary, run_checked
from regressions.support.consensus import ConsensusCluster
from regressions.support.waiting import wait_until


@pytest.mark.bug("H611", xfail=True)
@pytest.mark.bug("H611", "--running", xfail=True)
def test_edge_refuses_site_after_origin_replacement():
    previous_binary, is_edge_running = get_release_binary("SPLITKEY_0_4"), "--running" in ARGUMENTS
    with ConsensusCluster(origin_count=2, binary=previous_binary) as cluster:
        (old_origin, new_origin), edge = cluster.origins, cluster.edges[0]
        run_checked(cluster, "origins remove", new_origin["name"])
        cluster.kill_node(new_origin)
        shutil.rmtree(new_origin["data_directory"])

        install_binary(cluster, BINARY)
        if not IS_CONTROL:
            run_checked(cluster, "restart", config=edge["config"])
            wait_until(Path(edge["data_directory"], "cluster-1").exists, 10)
        require_condition(cluster.fetch_until_answered("/hello.txt", 30)[0] == 200, "the edge serves")
        if is_edge_running:
            install_binary(cluster, previous_binary)
        else:
            cluster.kill_node(edge)

        cluster.start_node(new_origin)
        run_checked(cluster, "origins add", new_origin["name"], new_origin["link_address"])
        time.sleep(2)
        run_checked(cluster, "origins remove", old_origin["name"])
        cluster.kill_node(old_origin)
        if is_edge_running:
            require_condition(cluster.fetch_until_answered("/hello.txt", 30)[0] == 200, "the edge uses the new origin")
            cluster.kill_node(edge)
            install_binary(cluster, BINARY)
        for config in (edge["config"], new_origin["config"], cluster.admin_config):
            cluster.delete_origin_entry(config, old_origin["name"])

        log_length = Path(edge["log"]).stat().st_size
        cluster.start_node(edge)
        wait_until(lambda: cluster.is_ready(edge), 5)
        # An edge that has just started may serve until its first poll has been answered.
        wait_until(lambda: not cluster.is_ready(edge), 3)
        status, body, _ = cluster.fetch_until_answered("/hello.txt", 20)
        log_line(Path(edge["log"]).read_bytes()[log_length:].decode())
        log_line(cluster.run_command("status").output[:600])
        log_line(cluster.run_command("doctor", config=edge["config"]).output)
        assert status == 200, f"20 s after its start, the edge gives {status} {body!r}"
