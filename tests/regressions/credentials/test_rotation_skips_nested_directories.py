"""AVL-1: `rotate-ca` skips credentials two levels down or behind a symlinked directory, and exits 0; those nodes are cut off.

Trigger: the edge's directory is cluster/edges/NAME (`enroll --output`); with --symlink, cluster/NAME is a symlink to it.
Expected: "the files in the site's directory and its subdirectories" change, or a step is refused. Got: the site is down.
--control leaves the directory in place.
"""

import shutil
from pathlib import Path

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL
from regressions.support.cluster import MIB, create_content
from regressions.support.commands import run_checked
from regressions.support.http_client import fetch_when_available


@pytest.mark.bug("H33")
@pytest.mark.bug("H33", "--symlink")
def test_rotation_skips_nested_directories(cluster):
    edge, site_directory = cluster.edges[0], Path(cluster.admin_config).parent
    if not IS_CONTROL:
        cluster.kill_node(edge)
        directory = Path(edge["config"]).parent
        target = (cluster.directory if "--symlink" in ARGUMENTS else site_directory) / "edges" / directory.name
        target.parent.mkdir()
        directory.rename(target)
        if "--symlink" in ARGUMENTS:
            directory.symlink_to(target)
        edge["config"], edge["log"] = str(target / Path(edge["config"]).name), str(cluster.directory / "edge.log")
        cluster.start_node(edge)
        cluster.wait_until_ready(edge)
    saved_directory = site_directory / "backups" / "before"
    shutil.copytree(site_directory, saved_directory, ignore=shutil.ignore_patterns("origin-*", "edge*", "backups"))
    saved_key = (saved_directory / "cluster-ca.key").read_bytes()
    for step in ("trust", "reissue", "finish"):
        if cluster.run_command("rotate-ca", step).returncode:
            assert not IS_CONTROL, f"`rotate-ca {step}` was refused"
            return
        for node in cluster.origins + cluster.edges:
            run_checked(cluster, "reload", config=node["config"])
    if (saved_directory / "cluster-ca.key").read_bytes() != saved_key:
        pytest.fail("the rotation replaced the CA key in a saved copy of the site's directory")
    cluster.publish_files({"new": create_content("new", 2 * MIB)})
    status, _, body = fetch_when_available(cluster, "/new", timeout=10)
    assert status == 200, f"every step and reload exited with 0; a new file has status {status}" + (
        "" if status == 200 else f": {body}"
    )
