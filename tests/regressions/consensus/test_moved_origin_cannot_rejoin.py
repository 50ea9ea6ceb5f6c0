"""REP-3, AVL-1: a machine is replaced under its name at a new address.

With three origins and release 0.3.0, `restart` of each other origin is refused, because the replacement cannot join until
the leader has its address. `--reload` uses `reload`, first with an address at which nothing listens. `--control` keeps the address.
"""

import shutil
import time
from pathlib import Path

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import Cluster


def replace_address(cluster, old_address, new_address):
    for path in map(Path, [cluster.admin_config, *(node["config"] for node in cluster.origins + cluster.edges)]):
        path.write_text(path.read_text().replace(old_address, new_address))


def reload_origins(cluster, origins):
    for origin in origins:
        result = cluster.run_command("reload", config=origin["config"])
        require_condition(result.returncode == 0, result.output)


@pytest.mark.bug("H97")
@pytest.mark.bug("H97", "--reload")
def test_moved_origin_cannot_rejoin():
    with Cluster(origin_count=3) as cluster:
        replaced, *others = sorted(cluster.origins, key=lambda origin: cluster.sum_metrics(origin, "is_leader"))
        old_address = replaced["link_address"]
        new_address = old_address if IS_CONTROL else old_address.replace("127.0.0.1", "127.0.0.2")
        if "--reload" in ARGUMENTS:
            replace_address(cluster, old_address, "127.0.0.3:1")
            reload_origins(cluster, others)
            replace_address(cluster, "127.0.0.3:1", old_address)
            cluster.kill_node(replaced)
            cluster.start_node(replaced)
            cluster.wait_until_ready(replaced)
        cluster.kill_node(replaced)
        shutil.rmtree(replaced["data_directory"])
        replace_address(cluster, old_address, new_address)
        cluster.start_node(replaced)
        time.sleep(5)

        if "--reload" in ARGUMENTS:
            reload_origins(cluster, others)
        else:
            for origin in others:
                print(origin["name"], cluster.restart_node(origin).output)
        try:
            cluster.wait_until_ready(replaced, timeout=10)
        except AssertionError as error:
            pytest.fail(f"after the command at both other origins, {error}")
        cluster.kill_node(others[0])
        cluster.publish_files({"new.txt": b"stored on the replacement"})
        print(f"{replaced['name']} has joined at {new_address}")
