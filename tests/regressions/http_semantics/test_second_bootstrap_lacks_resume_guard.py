"""PUB-17, P1: a second `bootstrap` counts as the first, so curl joins two versions of a file.

Trigger: the first `bootstrap` runs with an administrator from `enroll --role admin` (or from a copy of the site's directory),
so `never-bootstrapped` stays valid in the directory that `init` made. After the loss of all catalogs, the operator runs
`bootstrap` with that directory's admin.toml, without --first, and publishes again.
Expected: every path is under the resume guard, so `curl --continue-at -` gets 412.
Got: 206, and curl exits 0 with half of each version.
--control runs the first `bootstrap` with the admin.toml that `init` wrote.
"""

import shutil
import subprocess
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.cluster import MIB, Cluster, create_content
from regressions.support.commands import erase_origins, run_checked
from regressions.support.http_client import fetch_when_available


@pytest.mark.bug("W8")
def test_second_bootstrap_lacks_resume_guard():
    with Cluster() as cluster:
        origin, edge, site_directory = cluster.origins[0], cluster.edges[0], cluster.directory / "cluster"
        erase_origins(cluster)
        cluster.kill_node(edge)
        subprocess.run(
            [cluster.program, "init", site_directory, "--origin", f"{origin['name']}={origin['link_address']}"],
            check=True,
            capture_output=True,
        )
        shutil.copy(site_directory / "cluster-ca.key", Path(cluster.admin_config).parent)
        cluster.admin_config = site_directory / "admin.toml"
        run_checked(
            cluster,
            "enroll",
            edge["name"],
            "--address",
            edge["https_address"],
            "--link-address",
            edge["link_address"],
            "--region",
            edge["region"],
        )
        run_checked(cluster, "enroll", "alice", "--role", "admin")
        for node in (origin, edge):
            for name in ("cluster-ca.pem", f"{node['role']}.pem", f"{node['role']}.key"):
                shutil.copy(site_directory / node["name"] / name, Path(node["config"]).parent)
            cluster.start_node(node)
        log_line(
            run_checked(
                cluster,
                "bootstrap",
                "--replace-site",
                config=None if IS_CONTROL else site_directory / "alice/admin.toml",
            ).output
        )
        versions, output_path = [create_content(version, MIB) for version in range(2)], cluster.directory / "image"
        cluster.publish_files({"image": versions[0]})
        output_path.write_bytes(fetch_when_available(cluster, "/image")[2][: MIB // 2])

        erase_origins(cluster)
        cluster.start_node(origin)
        log_line(run_checked(cluster, "bootstrap", "--replace-site").output)
        cluster.publish_files({"image": versions[1]})
        require_condition(fetch_when_available(cluster, "/image")[2] == versions[1], "the second version is not served")
        curl = subprocess.run(
            [
                "curl",
                "--silent",
                "--fail",
                "--noproxy",
                "*",
                "--cacert",
                cluster.ca_certificate,
                "--continue-at",
                "-",
                "--output",
                output_path,
                "--resolve",
                f"localhost:{edge['port']}:127.0.0.1",
                "--write-out",
                "%{http_code}",
                f"https://localhost:{edge['port']}/image",
            ],
            capture_output=True,
            text=True,
            check=False,
        )
        is_mixed = output_path.read_bytes() == versions[0][: MIB // 2] + versions[1][MIB // 2 :]
    assert not is_mixed, (
        f"the resumed download got status {curl.stdout} and exit code {curl.returncode}; the file mixes two versions: {is_mixed}"
    )
