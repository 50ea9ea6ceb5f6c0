"""CRED-3, AVL-7: a running edge renews its credential, and docs/replication.md replaces origins without any restart.

An origin is added and the former one removed, with every configuration file edited as the manual says. The edge serves
through the new origin, but asks only the removed one for its renewal. When its credential expires, it gets no more
content, and `restart` cannot repair it. `--control` keeps the former origin.
"""

import re
import shutil
import time
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, create_content, reserve_base_port
from regressions.support.commands import delete_origin_entry, run_checked
from regressions.support.http_client import fetch_when_available

LIFETIME_SECONDS = 30


@pytest.mark.bug("H103")
def test_edge_cannot_renew_after_origins_are_replaced(cluster):
    (former_origin,), (edge,) = cluster.origins, cluster.edges
    port = reserve_base_port()
    address, directory = f"127.0.0.1:{port}", Path(former_origin["config"]).parent.with_name("origin-new")
    shutil.copytree(
        Path(former_origin["config"]).parent,
        directory,
        ignore=lambda _, names: [name for name in names if not name.endswith((".pem", ".key", ".toml"))],
    )
    new_origin = {
        "name": "origin-new",
        "role": "origin",
        "config": str(directory / "origin.toml"),
        "log": str(cluster.directory / "origin-new.log"),
        "metrics_address": f"127.0.0.1:{port + 1}",
        "process_groups": [],
    }
    for node, options in ((new_origin, ("--address", address)), (edge, ("--lifetime", f"{LIFETIME_SECONDS}s"))):
        output_directory = cluster.directory / node["name"]
        run_checked(cluster, "enroll", node["name"], "--role", node["role"], "--output", output_directory, *options)
        for suffix in ("pem", "key"):
            shutil.copy(output_directory / f"{node['role']}.{suffix}", Path(node["config"]).parent)
    expiry_time = time.monotonic() + LIFETIME_SECONDS
    cluster.kill_node(edge)
    cluster.start_node(edge)
    cluster.wait_until_ready(edge)

    values = {
        "link_address": address,
        "metrics_address": new_origin["metrics_address"],
        "data_directory": "new-data",
    }
    for key, value in values.items():
        cluster.edit_config(new_origin, rf"(?m)^{key} = .*", f'{key} = "{value}"')
    config_paths = [Path(path) for path in (cluster.admin_config, edge["config"], new_origin["config"])]
    for path in (*config_paths, Path(former_origin["config"])):
        path.write_text(path.read_text() + f'\n[[origins]]\naddress = "{address}"\nname = "origin-new"\n')
    cluster.origins.append(new_origin)
    cluster.start_node(new_origin)
    run_checked(cluster, "origins add", new_origin["name"], address)
    time.sleep(2)
    if not IS_CONTROL:
        run_checked(cluster, "origins remove", former_origin["name"])
        cluster.kill_node(former_origin)
        for path in config_paths:
            delete_origin_entry(path, former_origin)
    require_condition(fetch_when_available(cluster, "/hello.txt", timeout=5)[0] == 200, "the edge does not serve")

    time.sleep(expiry_time - time.monotonic() + 15)
    # An origin checks the expiry of a credential at the start of each connection.
    for origin in cluster.origins:
        if cluster.list_pids(origin):
            run_checked(cluster, "restart", config=origin["config"])
    content = create_content("image", MIB)
    cluster.publish_files({"image": content})
    status, _, body = fetch_when_available(cluster, "/image", timeout=5)
    print(*re.findall("cannot renew.*", Path(edge["log"]).read_text())[-1:])
    print(cluster.restart_node(edge).output)
    assert body == content, f"after one lifetime of the edge's credential, a request gets {status} {body[:40]!r}"
