"""AVL-7, UPG-1: while an origin runs release 0.5.0, over 100,000 lost files keep an upgraded origin from becoming ready.

Trigger: both origins of a site of $SPLITKEY_0_5 lose 101,000 files. They start again, one of them upgraded.
Expected: it becomes ready, because no origin has those files. Got: /ready stays 503.

--control upgrades both.

The bug was found with an earlier release in the place of 0.5.0.
"""

import os
import shutil
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import BINARY
from regressions.support.consensus import ConsensusCluster
from regressions.support.waiting import wait_until


@pytest.mark.bug("U4")
def test_many_lost_files_block_upgrade():
    with ConsensusCluster(2, 1, binary=Path(os.environ["SPLITKEY_0_5"]).resolve()) as cluster:
        cluster.publish_files({str(index): b"%d" % index for index in range(101_000)})
        for origin in cluster.origins:
            cluster.kill_node(origin)
            shutil.rmtree(Path(origin["data_directory"], "blobs"))
        for origin, program in zip(cluster.origins, [BINARY if IS_CONTROL else cluster.program, BINARY]):
            cluster.program = program
            cluster.start_node(origin)
        is_ready = wait_until(lambda: cluster.is_ready(cluster.origins[1]), 120, 0.5)
    assert is_ready, f"the upgraded origin is ready: {is_ready}"
