"""AVL-7, UPG-1: while an origin runs release 0.2.0, over 100,000 lost files keep an upgraded origin from becoming ready.

Trigger: both origins of a site of $SPLITKEY_0_2 lose 101,000 files. They start again, one of them upgraded.
Expected: it becomes ready, because no origin has those files. Got: /ready stays 503.

--control upgrades both.
"""

import os
import shutil
from pathlib import Path

from consensus_helpers import IS_CONTROL, ConsensusCluster, wait_until
from harness import BINARY, report_result

with ConsensusCluster(2, 1, binary=Path(os.environ["SPLITKEY_0_2"]).resolve()) as cluster:
    cluster.publish_files({str(index): b"%d" % index for index in range(101_000)})
    for origin in cluster.origins:
        cluster.kill_node(origin)
        shutil.rmtree(Path(origin["data_directory"], "blobs"))
    for origin, program in zip(cluster.origins, [BINARY if IS_CONTROL else cluster.program, BINARY]):
        cluster.program = program
        cluster.start_node(origin)
    is_ready = wait_until(lambda: cluster.is_ready(cluster.origins[1]), 120, 0.5)
report_result(is_ready, f"the upgraded origin is ready: {is_ready}")
