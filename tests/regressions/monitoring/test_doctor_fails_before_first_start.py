"""OPS-5, CFG-4: `doctor` passes a node that is installed as the deployment guide says.

The unit's `StateDirectory=` creates /var/lib/splitkey/edge at the first start. Before that, `doctor` as root becomes the
package's user, who cannot write into /var/lib/splitkey, and exits with 1. `--control` creates the directory as the unit does.
"""

import os
import subprocess
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL

USER_ID = 65534
TMPFILES_PATH = Path(__file__).resolve().parents[3] / "packaging/tmpfiles.conf"


@pytest.mark.bug("B63")
def test_doctor_fails_before_first_start(cluster):
    (edge,) = cluster.edges
    cluster.kill_node(edge)
    users = cluster.directory / "passwd"
    users.write_text(f"splitkey-edge:x:{USER_ID}:{USER_ID}::/:/bin/false\n" + Path("/etc/passwd").read_text())
    subprocess.run(["mount", "--bind", users, "/etc/passwd"], check=True)
    data_directory = cluster.directory / "var/lib/splitkey/edge"
    cluster.edit_config(edge, r'data_directory = ".*"', f'data_directory = "{data_directory}"')
    subprocess.run(["chown", "-hR", f"{USER_ID}:{USER_ID}", cluster.directory], check=True)
    data_directory.parent.mkdir(parents=True)
    if IS_CONTROL or "d /var/lib/splitkey/edge " in TMPFILES_PATH.read_text():
        data_directory.mkdir()
        os.chown(data_directory, USER_ID, USER_ID)
    config = cluster.directory / "etc/splitkey/edge" / Path(edge["config"]).name
    config.parents[1].mkdir(parents=True)
    config.parent.symlink_to(Path(edge["config"]).parent)
    doctor = cluster.run_command("doctor", config=config)
    print(doctor.output)
    assert doctor.returncode == 0, f"`doctor` exits with {doctor.returncode}"
