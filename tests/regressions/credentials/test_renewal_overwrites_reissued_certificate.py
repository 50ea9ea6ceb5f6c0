"""AVL-1, CRED-3: an edge's renewal overwrites the certificate from `rotate-ca reissue` with one from the old CA.

Trigger: the renewal falls due between the copy of the edge's reissued files and its reload, while the origins still have the
old CA's key. A short `--lifetime` makes that certain. Each node runs from its own copy of the files, as in a deployment.
Expected: the edge keeps the new certificate, and serves after `finish`.
Got: the reload after `reissue` exits 0 with the old CA's certificate. After `finish`, the origins refuse the edge's fills.
--control reloads right after the copy.
"""

import shutil
import time
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, log_line
from regressions.support.cluster import MIB, Cluster, create_content
from regressions.support.commands import run_checked
from regressions.support.http_client import fetch_when_available


@pytest.mark.bug("H30")
def test_renewal_overwrites_reissued_certificate():
    with Cluster(origin_count=3) as cluster:
        edge, site_directory = cluster.edges[0], Path(cluster.admin_config).parent
        nodes = [edge, *cluster.origins]

        def copy_files(node, patterns):
            for path in (path for pattern in patterns for path in (site_directory / node["name"]).glob(pattern)):
                shutil.copy(path, cluster.directory / node["name"])

        run_checked(cluster, "enroll", edge["name"], "--lifetime", "30s", "--output", cluster.directory / "enrolled")
        for name in ("edge.pem", "edge.key"):
            shutil.copy(cluster.directory / "enrolled" / name, site_directory / edge["name"])
        for origin in cluster.origins:
            shutil.copy(site_directory / "cluster-ca.key", site_directory / origin["name"])
            cluster.edit_config(origin, 'ca_private_key = ".*"', 'ca_private_key = "cluster-ca.key"')
        for node in nodes:
            cluster.kill_node(node)
            (cluster.directory / node["name"]).mkdir()
            copy_files(node, ["*.pem", "*.key", "*.toml"])
            node["config"] = str(cluster.directory / node["name"] / f"{node['role']}.toml")
        for node in nodes:
            cluster.start_node(node)
        for node in nodes:
            cluster.wait_until_ready(node)

        for step, patterns in (
            ("trust", ["cluster-ca.pem"]),
            ("reissue", ["*.pem", "*.key"]),
            ("finish", ["cluster-ca.pem"]),
        ):
            run_checked(cluster, "rotate-ca", step)
            for node in nodes:
                copy_files(node, patterns)
                if node is edge and step == "reissue" and not IS_CONTROL:
                    time.sleep(13)
                if (result := cluster.run_command("reload", config=node["config"])).returncode:
                    log_line(f"reload of {node['name']} after {step}:", result.output)
        time.sleep(3)
        content = create_content("image", 3 * MIB)
        cluster.publish_files({"image": content})
        status, _, body = fetch_when_available(cluster, "/image", timeout=0)
    assert body == content, f"after the rotation, a download through the edge got {status or body}"
