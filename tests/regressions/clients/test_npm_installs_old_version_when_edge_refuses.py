"""P3, HTTP-4: npm exits 0 with the replaced version if the edge refuses connections, because Cache-Control lacks must-revalidate.

Steps: install 1.0.0, publish an index with only 2.0.0, kill the edge, and install into a new project with the same npm cache.
Expected: npm fails. Got: exit 0 with 1.0.0. --control leaves the edge running.
--must-revalidate keeps the trigger and adds that directive through the site settings.
"""

import base64
import hashlib
import io
import json
import os
import tarfile

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import write_files
from regressions.support.commands import apply_settings
from regressions.support.programs import run_program


@pytest.mark.bug("W20")
def test_npm_installs_old_version_when_edge_refuses(cluster):
    registry_url = f"https://localhost:{cluster.edges[0]['port']}/npm/"
    cache_control = 'headers.Cache-Control = "no-cache, max-age=0, must-revalidate"\n' * (
        "--must-revalidate" in ARGUMENTS
    )
    apply_settings(cluster, '[[location]]\nprefix = "/npm"\nindex = "index.json"\n' + cache_control)

    def publish_version(version):
        package, output = {"name": "demo", "version": version}, io.BytesIO()
        with tarfile.open(fileobj=output, mode="w:gz") as archive:
            member = tarfile.TarInfo("package/package.json")
            member.size = len(content := json.dumps(package).encode())
            archive.addfile(member, io.BytesIO(content))
        integrity = "sha512-" + base64.b64encode(hashlib.sha512(output.getvalue()).digest()).decode()
        package["dist"] = {"tarball": f"{registry_url}demo/-/demo-{version}.tgz", "integrity": integrity}
        index = {"name": "demo", "dist-tags": {"latest": version}, "versions": {version: package}}
        cluster.publish_files(
            {"demo/index.json": json.dumps(index).encode(), f"demo/-/demo-{version}.tgz": output.getvalue()},
            "--prefix",
            "/npm",
            "--delete",
        )

    def install_package(project_name):
        """Returns the installed version, or None if npm fails."""
        directory = cluster.directory / project_name
        write_files(directory, {"package.json": b"{}"})
        result = run_program(
            "npm",
            "install",
            "demo@latest",
            "--registry",
            registry_url,
            "--cafile",
            cluster.ca_certificate,
            "--no-audit",
            "--no-fund",
            "--no-update-notifier",
            "--noproxy=localhost",
            "--fetch-retry-mintimeout=10",
            "--fetch-retry-maxtimeout=100",
            "--cache",
            cluster.directory / "npm-cache",
            cwd=directory,
            env={"PATH": os.environ["PATH"], "HOME": str(cluster.directory)},
        )
        print(f"npm install in {project_name}: exit {result.returncode}: {result.output[:100]!r}")
        return (
            None
            if result.returncode
            else json.loads((directory / "node_modules/demo/package.json").read_text())["version"]
        )

    publish_version("1.0.0")
    require_condition(install_package("first") == "1.0.0", "npm did not install 1.0.0")
    publish_version("2.0.0")
    if not IS_CONTROL:
        cluster.kill_node(cluster.edges[0])
    version = install_package("second")
    assert version != "1.0.0", f"after the publish of 2.0.0, npm {'exited 0 with ' + version if version else 'failed'}"
