"""OPS-3: `/ready` is 503 while an origin's disk is hung, and 200 again afterwards.

Trigger: `fsfreeze` blocks the writes to an idle origin's data directory. --control leaves that out. Needs root.
"""

import subprocess

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import MIB
from regressions.support.consensus import ConsensusCluster
from regressions.support.disks import use_loop_disks
from regressions.support.waiting import wait_until


@pytest.mark.bug("H12")
def test_origin_with_hung_disk_stays_ready():
    with ConsensusCluster(3, 1) as cluster, use_loop_disks(cluster, cluster.origins[:1], 96 * MIB) as [disk]:
        origin = cluster.origins[0]
        if not IS_CONTROL:
            subprocess.run(["fsfreeze", "--freeze", disk.path], check=True)
        was_unready = wait_until(lambda: not cluster.is_ready(origin), 40, 0.5)
        if not IS_CONTROL:
            subprocess.run(["fsfreeze", "--unfreeze", disk.path], check=True)
        is_ready = wait_until(lambda: cluster.is_ready(origin), 30)
    assert was_unready != IS_CONTROL and is_ready, f"unready within 40 s: {was_unready}; ready afterwards: {is_ready}"
