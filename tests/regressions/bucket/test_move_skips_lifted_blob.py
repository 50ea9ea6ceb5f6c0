"""PUB-20: a move to the bucket keeps every file that the site serves.

Trigger: a takedown is lifted while one origin is down and still has the file. That origin returns and serves it,
but the others cannot write, so the catalog still lists it as lifted. Then the site moves.
Bug: the move skipped every lifted blob, and the audits deleted its copies. --control omits the takedown.
"""

import resource

import blake3
import pytest

from regressions.support.bucket import BucketCluster, S3Server
from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, create_content
from regressions.support.commands import run_checked
from regressions.support.consensus import PipedLogCluster
from regressions.support.disks import get_blob_path
from regressions.support.waiting import wait_until


class SizeLimitedCluster(BucketCluster, PipedLogCluster):
    pass


@pytest.mark.bug("L370")
def test_move_copies_a_lifted_blob_that_an_origin_holds():
    files = {name: create_content(name, 16 * MIB) for name in ("held", "deleted")}
    settings = ["publishing.audit_interval=200ms"]
    with S3Server() as server, SizeLimitedCluster(server, origin_settings=settings, is_configured=False) as cluster:

        def count_copies(name):
            return sum(get_blob_path(origin, files[name]).exists() for origin in cluster.origins)

        def take_down_and_lift(name, remaining_count):
            run_checked(cluster, "takedown", f"/{name}")
            require_condition(wait_until(lambda: count_copies(name) == remaining_count, 60), f"/{name} is not deleted")
            run_checked(cluster, "takedown", "--lift", blake3.blake3(files[name]).hexdigest())

        cluster.publish_files(files)
        for origin in cluster.origins:
            cluster.add_store_table(origin)
        cluster.restart_origins()
        require_condition(wait_until(lambda: count_copies("held") == 3, 60), "an origin lacks /held")
        # A lifted blob that no origin has must not stop the move.
        take_down_and_lift("deleted", 0)
        *others, holder = cluster.origins
        cluster.kill_node(holder)
        if not IS_CONTROL:
            take_down_and_lift("held", 1)
        for origin in others:
            cluster.set_file_size_limit(origin, 12 * MIB)
        cluster.start_node(holder)
        cluster.check_files({"held": files["held"]})
        run_checked(cluster, "store move bucket")
        assert server.find_keys(files["held"]), "the move has ended without /held"
        for origin in others:
            cluster.set_file_size_limit(origin, resource.RLIM_INFINITY)
        assert wait_until(lambda: count_copies("held") == 0, 60)
        cluster.erase_caches()
        cluster.check_files({"held": files["held"]})
        cluster.publish_files(files)
        cluster.check_files(files)
