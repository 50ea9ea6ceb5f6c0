"""AVL-7: after all origins have stopped, five running voters refuse every request until the learner runs too.

--control starts the learner as well.
"""

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.consensus import DeployedConsensusCluster


@pytest.mark.bug("H800", xfail=True)
def test_full_restart_waits_for_learner():
    with DeployedConsensusCluster(6) as cluster:
        roles = cluster.get_roles()
        voters = [origin for origin in cluster.origins if roles[origin["name"]] != "learner"]
        require_condition(len(voters) == 5, f"the roles are {roles}")
        for origin in cluster.origins:
            cluster.kill_node(origin)
        for origin in cluster.origins if IS_CONTROL else voters:
            cluster.start_node(origin)
        assert cluster.fetch_until_answered("/hello.txt", 40)[0] == 200
