"""REP-8, EXC-12: a recovery adopts the newest log of all running origins that a configuration file lists.

A fourth origin is listed in every file before the others start. Trigger: it is added while one voter is cut off from the
other two. A publish is confirmed. Those two are then lost, and the operator follows "The majority is lost".
Expected: the added origin's log, which has the publish. Got: the other survivor never asks it, and adopts its own log.
`--control` cuts the voter off only after the addition. `--listed-later` writes the fourth origin into that voter's file
only after its start, as the manual allows.
"""

import time
from pathlib import Path

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.commands import run_checked
from regressions.support.consensus import ConsensusCluster, set_link
from regressions.support.waiting import wait_until


@pytest.mark.bug("L68")
@pytest.mark.bug("L68", "--listed-later")
def test_forced_recovery_ignores_added_origin():
    def add_origin():
        cluster.start_node(added_origin)
        arguments = (added_origin["name"], added_origin["link_address"])
        is_added = wait_until(lambda: cluster.run_command("origins add", *arguments).returncode == 0, 30, 0.5)
        require_condition(is_added, "`origins add` failed for 30 s")
        cluster.wait_until_ready(added_origin)

    with ConsensusCluster(4) as cluster:
        *lost_origins, lagging_origin, added_origin = cluster.origins
        run_checked(cluster, "origins remove", added_origin["name"])
        for origin in cluster.origins:
            cluster.kill_node(origin)
        cluster.erase_disk(added_origin)
        proxies = cluster.route_through_proxies()
        config_text = Path(lagging_origin["config"]).read_text()
        if "--listed-later" in ARGUMENTS:
            cluster.delete_origin_entry(lagging_origin["config"], added_origin["name"])
        for origin in cluster.origins:
            cluster.start_node(origin)
        for origin in [*lost_origins, lagging_origin]:
            cluster.wait_until_ready(origin)
        Path(lagging_origin["config"]).write_text(config_text)
        cluster.kill_node(added_origin)
        cluster.erase_disk(added_origin)
        cluster.publish_files({"index": b"old"})

        if IS_CONTROL:
            add_origin()
        time.sleep(0.5)
        for origin in lost_origins:
            set_link(proxies, origin, lagging_origin, False)
        if not IS_CONTROL:
            add_origin()
        cluster.publish_files({"index": b"confirmed"})
        time.sleep(1)
        for origin in lost_origins:
            cluster.kill_node(origin)
        time.sleep(5)
        print(cluster.run_command("origins list").output)
        options = [f"--without={origin['name']}" for origin in lost_origins]
        # With the full admin.toml, the command reaches either survivor.
        config = None if "--listed-later" in ARGUMENTS else cluster.create_admin_config([*lost_origins, lagging_origin])
        result = run_checked(cluster, "recover", *options, "--accept-data-loss", config=config)
        status, body, _ = cluster.fetch_until_answered("/index", 20)
        time.sleep(2)
        print(cluster.run_command("origins list").output)
    assert body == b"confirmed", f"{result.output.splitlines()[0]} /index gets {status} {body[:24]!r}"
