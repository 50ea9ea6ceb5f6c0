"""BKT-5: what a cancelled move has written stays in the bucket for good, even after its takedown.

`store move bucket` writes objects but records none, because the replies to its PUTs are lost. `store move local` cancels it.
A site on local disks without a recorded object runs no collection, so those keys are never deleted, and
`store status` shows no objects. In the control, the move is not cancelled.
"""

import pytest

from regressions.support.bucket import BucketCluster, S3Server
from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, create_content, start_command
from regressions.support.commands import run_checked
from regressions.support.waiting import wait_until


@pytest.mark.bug("X604", xfail=True)
def test_cancelled_move_leaves_orphans():
    secret = create_content("secret", MIB)
    settings = ["publishing.audit_interval=10m"]
    with S3Server() as server, BucketCluster(server, 1, origin_settings=settings, is_configured=False) as cluster:
        cluster.publish_files({"secret": secret})
        cluster.add_store_table(cluster.origins[0])
        cluster.restart_origins()
        cluster.proxy.faults["PUT"] = "lose-reply"
        start_command(cluster, "store move bucket")
        require_condition(wait_until(lambda: server.find_keys(secret), 60), "the move has written nothing")
        if not IS_CONTROL:
            run_checked(cluster, "store move local")
        cluster.proxy.faults.clear()
        # The move has had the default interval. A short one now stands for the following hours.
        cluster.edit_config(cluster.origins[0], 'audit_interval = "10m"', 'audit_interval = "200ms"')
        cluster.restart_origins()
        run_checked(cluster, "takedown", "/secret")
        assert wait_until(lambda: not server.find_keys(secret), 25, 0.5), cluster.run_command("store status").output
