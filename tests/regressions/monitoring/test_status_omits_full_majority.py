"""OPS-4: with two full origins of three, every publish of new content fails, and `status` only warned about space.

Expected: `publishing_blocked`, until one of them has room again. --control fills one disk only.
"""

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB
from regressions.support.commands import get_cluster_status
from regressions.support.consensus import ConsensusCluster
from regressions.support.disks import use_loop_disks
from regressions.support.waiting import wait_until


@pytest.mark.bug("B1411")
def test_status_omits_full_majority():
    with ConsensusCluster(3) as cluster, use_loop_disks(cluster, cluster.origins[1:], 128 * MIB) as disks:

        def count_problems(kind):
            return sum(problem["kind"] == kind for problem in get_cluster_status(cluster)["problems"])

        disks[0].fill_disk(4 * MIB)
        require_condition(wait_until(lambda: count_problems("low_disk_space"), 60), "no disk is low on space")
        assert not count_problems("publishing_blocked")
        if not IS_CONTROL:
            disks[1].fill_disk(4 * MIB)
            assert wait_until(lambda: count_problems("publishing_blocked"), 60)
            disks[0].remove_filler()
            assert wait_until(lambda: not count_problems("publishing_blocked"), 60)
