"""OPS-5: `doctor` fails if a key is unreadable or the data directory is not writable.

docs/deployment.md runs `doctor` as root, and the node as the user that owns its configuration. `doctor` tests only
root's access, so it passes a key that was copied without `--chown` (`--data`: a data directory that root has created),
with which the node cannot start. With `--config`, root owns the configuration too.
`--control` leaves the owner unchanged.
"""

import os
import shutil
import subprocess
from pathlib import Path

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL
from regressions.support.cluster import BINARY

USER_ID = 65534


@pytest.mark.bug("B55")
@pytest.mark.bug("B55", "--data")
@pytest.mark.bug("B55", "--config")
def test_doctor_as_root_passes_unusable_files(cluster):
    (edge,) = cluster.edges
    cluster.kill_node(edge)
    users = cluster.directory / "passwd"
    users.write_text(f"splitkey-edge:x:{USER_ID}:{USER_ID}::/:/bin/false\n" + Path("/etc/passwd").read_text())
    subprocess.run(["mount", "--bind", users, "/etc/passwd"], check=True)
    cluster.edit_config(edge, f':{edge["port"]}"', ':443"')
    program = shutil.copy(BINARY, cluster.directory / "program")
    subprocess.run(["chown", "-hR", f"{USER_ID}:{USER_ID}", cluster.directory], check=True)
    if not IS_CONTROL:
        path = edge["data_directory"] if "--data" in ARGUMENTS else Path(edge["config"]).with_name("edge.key")
        if "--data" in ARGUMENTS:
            shutil.rmtree(path)
            os.mkdir(path)
        os.chown(path, 0, 0)
        if "--config" in ARGUMENTS:
            os.chown(edge["config"], 0, 0)
    config = cluster.directory / "etc/splitkey/edge" / Path(edge["config"]).name
    config.parents[1].mkdir(parents=True)
    config.parent.symlink_to(Path(edge["config"]).parent)
    doctor = cluster.run_command("doctor", config=config)
    # The package's unit grants CAP_NET_BIND_SERVICE instead.
    Path("/proc/sys/net/ipv4/ip_unprivileged_port_start").write_text("0")
    try:
        command = [program, "edge", "--config", edge["config"]]
        result = subprocess.run(command, user=USER_ID, capture_output=True, text=True, timeout=5, check=False)
        start_error = result.stderr.strip()[-100:]
    except subprocess.TimeoutExpired:
        start_error = None
    assert (doctor.returncode == 0) == (start_error is None), (
        f"`doctor` exits with {doctor.returncode}, and the start's error is {start_error!r}"
    )
