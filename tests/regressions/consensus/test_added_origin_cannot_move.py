"""REP-3, AVL-1: a machine that was added with `origins add` is replaced under its name at a new address.

The other two origins have run since before it was listed, since the manual needs no restart for that. They ignore the
new address at `reload`, and `restart` is refused for lack of a quorum. `--control` restarts them after the addition.
"""

import shutil
import time
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import Cluster
from regressions.support.commands import delete_origin_entry, run_checked


@pytest.mark.bug("H114")
def test_added_origin_cannot_move():
    with Cluster(origin_count=3) as cluster:
        *others, added = cluster.origins
        run_checked(cluster, "origins remove", added["name"])
        cluster.kill_node(added)
        shutil.rmtree(added["data_directory"])
        config_texts = {Path(origin["config"]): Path(origin["config"]).read_text() for origin in others}
        for origin in others:
            cluster.kill_node(origin)
            delete_origin_entry(origin["config"], added)
        for origin in others:
            cluster.start_node(origin)
        for origin in others:
            cluster.wait_until_ready(origin)

        for path, text in config_texts.items():
            path.write_text(text)
        cluster.start_node(added)
        time.sleep(1)
        old_address = added["link_address"]
        run_checked(cluster, "origins add", added["name"], old_address)
        cluster.wait_until_ready(added)
        time.sleep(3)
        if IS_CONTROL:
            for origin in others:
                run_checked(cluster, "restart", config=origin["config"])

        cluster.kill_node(added)
        shutil.rmtree(added["data_directory"])
        new_address = old_address.replace("127.0.0.1", "127.0.0.2")
        for path in map(Path, [cluster.admin_config, *(origin["config"] for origin in cluster.origins)]):
            path.write_text(path.read_text().replace(old_address, new_address))
        cluster.start_node(added)
        time.sleep(3)
        for command in ("reload", "restart"):
            for origin in others:
                print(command, origin["name"], cluster.run_command(command, config=origin["config"]).output[-250:])
            time.sleep(5)
        try:
            cluster.wait_until_ready(added, timeout=10)
        except AssertionError as error:
            pytest.fail(f"after `reload` and `restart` at both other origins, {error}")
        print(f"{added['name']} has joined at {new_address}")
