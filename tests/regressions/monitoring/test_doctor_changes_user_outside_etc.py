"""OPS-5: `doctor` fails only for a listed failure. As root, it becomes the package's user for files in /etc/splitkey/ROLE/.

Trigger: the package is installed, and root runs an edge from a private directory HOME/splitkey/edge. `doctor` compares only
the last two components, becomes `splitkey-edge`, and cannot read the file. Expected, as in release 0.3.0: exit 0.
`--control` names the directory HOME/splitkey/edge-1.
"""

import subprocess
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL


@pytest.mark.bug("B70")
def test_doctor_changes_user_outside_etc(cluster):
    (edge,) = cluster.edges
    cluster.kill_node(edge)
    users = cluster.directory / "passwd"
    users.write_text("splitkey-edge:x:65534:65534::/:/bin/false\n" + Path("/etc/passwd").read_text())
    subprocess.run(["mount", "--bind", users, "/etc/passwd"], check=True)
    config = cluster.directory / "home/splitkey" / ("edge-1" if IS_CONTROL else "edge") / Path(edge["config"]).name
    config.parents[1].mkdir(parents=True)
    config.parent.symlink_to(Path(edge["config"]).parent)
    doctor = cluster.run_command("doctor", config=config)
    assert doctor.returncode == 0, f"`doctor` exits with {doctor.returncode}: {doctor.output.splitlines()[-1]}"
