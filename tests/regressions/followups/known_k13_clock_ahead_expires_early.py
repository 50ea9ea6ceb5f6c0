"""K13 (PUB-11, PUB-18): a sole origin whose clock is ahead for a few seconds expires paths and generations early.

Trigger: `--delete-after 3days` keeps a package, and 20 publishes follow. The origin's clock steps 4 days ahead and, 3 s later, back.
Expected: the package is served, and a rollback to a generation of a few seconds ago works. Got: 404, and "not retained".

--restart starts the origin again while its clock is ahead.
--control leaves the clock alone. Needs cc. All settings are defaults.
"""

import sys
import time

from consensus_helpers import IS_CONTROL, ConsensusCluster
from followup_helpers import AdjustableClock
from harness import report_result
from site_helpers import get_generation, run_logged

with ConsensusCluster() as cluster:
    clock = AdjustableClock(cluster, cluster.origins)
    cluster.publish_files({"old.deb": b"package", "InRelease": b"first"}, "--prefix", "/debian")
    generation = get_generation(cluster)
    for index in range(20):
        cluster.publish_files({"InRelease": b"%d" % index}, "--prefix", "/debian", "--delete-after", "3days")
    clock.set_offset(0 if IS_CONTROL else 4 * 86400)
    if "--restart" in sys.argv:
        cluster.kill_node(cluster.origins[0])
        environment, cluster.environment = cluster.environment, clock.environment
        cluster.start_node(cluster.origins[0])
        cluster.environment = environment
        cluster.wait_until_ready(cluster.origins[0])
    time.sleep(3)
    clock.set_offset(0)
    status = cluster.fetch_until_answered("/debian/old.deb", 10)[0]
    result = run_logged(cluster, "rollback", generation, "--prefix", "/debian")
report_result(
    status == 200 and result.returncode == 0,
    f"the kept package gave {status}; rollback to generation {generation} exited {result.returncode}",
)
