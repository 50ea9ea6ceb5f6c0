"""PUB-20, BKT-2: a file whose object is lost stays unavailable, although an origin keeps an intact copy for that reason.

Trigger: after `store move bucket`, one origin is down while the others delete their copies. The bucket loses an object,
the scrub records that, and the origin returns.
Expected: within 20 s, the other origins serve the file too. Got: they cut or refuse it. --control loses no object.
"""

import pytest

from regressions.support.bucket import BucketCluster, S3Server
from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, create_content
from regressions.support.commands import run_checked
from regressions.support.disks import get_blob_path
from regressions.support.waiting import wait_until

PACKAGE = create_content("package", 3 * MIB)


@pytest.mark.bug("H615", xfail=True)
def test_kept_copy_is_never_uploaded():
    settings = ["publishing.audit_interval=1h"]
    with S3Server() as server, BucketCluster(server, origin_settings=settings, is_configured=False) as cluster:
        *others, holder = cluster.origins

        def list_holders():
            return [origin for origin in cluster.origins if get_blob_path(origin, PACKAGE).exists()]

        def restart_with_audits(origin):
            cluster.kill_node(origin)
            cluster.edit_config(origin, 'audit_interval = "1h"', 'audit_interval = "200ms"')
            cluster.start_node(origin)
            cluster.wait_until_ready(origin)

        cluster.publish_files({"package": PACKAGE})
        for origin in cluster.origins:
            cluster.add_store_table(origin)
        cluster.restart_origins()
        run_checked(cluster, "store move bucket")
        for origin in others:
            restart_with_audits(origin)
        require_condition(wait_until(lambda: list_holders() == [holder], 60), "the audits have kept other copies")
        cluster.kill_node(holder)
        if not IS_CONTROL:
            server.delete_object(*server.find_keys(PACKAGE))
            is_recorded = wait_until(lambda: cluster.get_store_report().get("damaged_blob_count") == 1, 60)
            require_condition(is_recorded, "the scrub has not found the missing object")
        restart_with_audits(holder)
        wait_until(lambda: server.find_keys(PACKAGE), 20, 1)
        cluster.erase_caches()
        cluster.attach_edge(cluster.edges[0], others)
        statuses = [cluster.fetch_path("/package")[0] for _ in range(12)]
        assert set(statuses) == {200}, f"statuses {statuses} with {len(list_holders())} intact local copies"
