"""OPS-1: `restart` cannot give an origin a new credential once the one in use has expired.

Trigger: one of three origins has an expired credential, because no origin could renew it. The operator enrolls the name again,
copies the certificate and key as docs/credentials.md says, and runs `restart`.
Expected, as under 0.3.0: the new process takes over with "the current configuration", and the origin is ready.
Got: the old process repeats the check of its peers with the expired credential, and refuses the restart, blaming the healthy peers.

--control runs `reload` first.
"""

import shutil
import time
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, log_line
from regressions.support.cluster import Cluster
from regressions.support.commands import crash_and_start_origins, run_checked

LIFETIME_SECONDS = 15


@pytest.mark.bug("H71")
def test_restart_refuses_new_credential():
    with Cluster(origin_count=3) as cluster:
        origin = cluster.origins[0]

        def install_credential(lifetime):
            directory = cluster.directory / f"credential-{lifetime}"
            run_checked(
                cluster, "enroll", origin["name"], "--role=origin", "--lifetime", lifetime, "--output", directory
            )
            for name in ("origin.pem", "origin.key"):
                shutil.copy(directory / name, Path(origin["config"]).with_name(name))

        for node in cluster.origins:
            cluster.edit_config(node, r"ca_private_key = .*\n", "")
        install_credential(f"{LIFETIME_SECONDS}s")
        crash_and_start_origins(cluster)
        time.sleep(LIFETIME_SECONDS + 2)
        install_credential("365d")
        if IS_CONTROL:
            run_checked(cluster, "reload", config=origin["config"])
        result = cluster.restart_node(origin)
        log_line(result.output)
    assert result.returncode == 0, f"`restart` exited with {result.returncode}"
