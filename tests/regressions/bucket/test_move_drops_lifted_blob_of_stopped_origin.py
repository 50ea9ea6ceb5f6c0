"""BKT-2, PUB-20: `store move bucket` ends without a served file whose only holder stops, and that holder then deletes it.

Trigger: as L370, a lifted file is served from the one origin that was down during its takedown, and the others cannot
copy it. That origin is also down for a few seconds of the move.
Expected: the move waits, as it does for any other file, or the origin keeps its copy. Got: exit 0, no copy, and 503.
--control keeps the holder running.
"""

import resource

import blake3
import pytest

from regressions.bucket.test_move_skips_lifted_blob import SizeLimitedCluster
from regressions.support.bucket import S3Server
from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, create_content, start_command
from regressions.support.commands import run_checked
from regressions.support.disks import get_blob_path
from regressions.support.waiting import wait_until

CONTENT = create_content("held", 16 * MIB)


@pytest.mark.bug("L616", xfail=True)
def test_move_drops_lifted_blob_of_stopped_origin():
    settings = ["publishing.audit_interval=200ms"]
    with S3Server() as server, SizeLimitedCluster(server, origin_settings=settings, is_configured=False) as cluster:
        *others, holder = cluster.origins

        def count_copies():
            return sum(get_blob_path(origin, CONTENT).exists() for origin in cluster.origins)

        cluster.publish_files({"held": CONTENT})
        for origin in cluster.origins:
            cluster.add_store_table(origin)
        cluster.restart_origins()
        require_condition(wait_until(lambda: count_copies() == 3, 60), "an origin lacks /held")
        cluster.kill_node(holder)
        run_checked(cluster, "takedown", "/held")
        require_condition(wait_until(lambda: count_copies() == 1, 60), "/held is not deleted")
        run_checked(cluster, "takedown", "--lift", blake3.blake3(CONTENT).hexdigest())
        for origin in others:
            cluster.set_file_size_limit(origin, 12 * MIB)
        cluster.start_node(holder)
        cluster.check_files({"held": CONTENT})

        # Failing writes keep the move from ending before the holder stops.
        cluster.proxy.faults["PUT"] = "forbid"
        move = start_command(cluster, "store move bucket")
        require_condition(wait_until(lambda: cluster.proxy.request_counts["PUT"], 60), "the move has not started")
        if not IS_CONTROL:
            cluster.kill_node(holder)
        cluster.proxy.faults.clear()
        wait_until(lambda: move.poll() is not None, 40)
        if not IS_CONTROL:
            cluster.start_node(holder)
        exit_code = move.wait(90)
        for origin in others:
            cluster.set_file_size_limit(origin, resource.RLIM_INFINITY)
        wait_until(lambda: count_copies() == 0, 15)
        cluster.erase_caches()
        status, body, _ = cluster.fetch_until_answered("/held", 5)
        assert (status, body == CONTENT) == (200, True), f"exit code {exit_code}; {count_copies()} copies; {status}"
