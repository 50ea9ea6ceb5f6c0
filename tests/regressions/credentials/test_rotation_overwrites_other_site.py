"""CRED-4, CRED-1: `rotate-ca` signs every certificate that it finds, whoever issued it, and overwrites other CAs' keys.

Trigger: cluster/staging is another site's directory, from `splitkey init`.
Expected: it is left alone, or the step is refused.
Got: its CA key is replaced by the production CA's, and its administrator administers production.
--control puts it beside the site's directory.
"""

import subprocess
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.commands import run_checked


@pytest.mark.bug("X24")
def test_rotation_overwrites_other_site(cluster):
    directory = (cluster.directory if IS_CONTROL else Path(cluster.admin_config).parent) / "staging"
    origin = cluster.origins[0]
    subprocess.run(
        [cluster.program, "init", directory, "--origin", f"{origin['name']}={origin['link_address']}"],
        check=True,
        capture_output=True,
    )
    private_key = (directory / "cluster-ca.key").read_bytes()
    for step in ("trust", "reissue", "finish"):
        if cluster.run_command("rotate-ca", step).returncode:
            break
        for node in cluster.origins + cluster.edges:
            run_checked(cluster, "reload", config=node["config"])
    has_key = (directory / "cluster-ca.key").read_bytes() == private_key
    exit_code = cluster.run_command(
        "remove", "/hello.txt", "--timeout", "2s", config=directory / "admin.toml"
    ).returncode
    assert has_key and exit_code != 0, (
        f"the other site's CA key is {'intact' if has_key else 'overwritten'}; its administrator's `remove` on this site exited with {exit_code}"
    )
