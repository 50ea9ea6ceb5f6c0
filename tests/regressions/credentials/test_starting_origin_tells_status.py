"""CRED-4: an origin with a new disk that has had no quorum since its start tells a revoked administrator its status.

--control keeps its disk.
"""

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.commands import run_checked
from regressions.support.consensus import DeployedConsensusCluster
from regressions.support.waiting import wait_until


@pytest.mark.bug("X41", xfail=True)
def test_starting_origin_tells_status():
    with DeployedConsensusCluster(3) as cluster:
        credential_directory = cluster.directory / "former"
        run_checked(cluster, "enroll", "former", "--role", "admin", "--output", credential_directory)
        run_checked(cluster, "revoke", "former")
        for origin in cluster.origins:
            cluster.kill_node(origin)
        if not IS_CONTROL:
            cluster.erase_disk(cluster.origins[0])
        cluster.start_node(cluster.origins[0])

        def get_origin_list(config=None):
            result = cluster.run_command("origins list", "--json", config=config)
            return result.stdout if '"origins"' in result.stdout else None

        require_condition(wait_until(get_origin_list, 30), "no origin answers the administrator")
        assert get_origin_list(credential_directory / "admin.toml") is None
