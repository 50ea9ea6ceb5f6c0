"""A site that had left its bucket could never move to another: the move required the first bucket's marker."""

import pytest

from regressions.support.bucket import PROMPT_COLLECTION, BucketCluster, S3Server
from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, create_content
from regressions.support.commands import run_checked
from regressions.support.waiting import wait_until


@pytest.mark.bug("H270")
def test_site_moves_to_another_bucket():
    files = {"package": create_content("package", MIB)}
    prefix = "site" if IS_CONTROL else "second"
    with S3Server() as server, BucketCluster(server, 1, origin_settings=PROMPT_COLLECTION) as cluster:
        cluster.publish_files(files)
        run_checked(cluster, "store move local")
        require_condition(
            wait_until(lambda: cluster.get_store_report().get("object_count") == 0, 60), "objects remain recorded"
        )
        cluster.edit_config(cluster.origins[0], "mirror/site", f"mirror/{prefix}")
        cluster.restart_origins()
        move = cluster.run_command("store move bucket", timeout=40)
        assert move.returncode == 0, move.output
        assert wait_until(lambda: cluster.measure_directory(cluster.origins[0], "blobs") < MIB, 60)
        assert sum(server.list_objects(f"{prefix}/").values()) >= MIB
        cluster.erase_caches()
        cluster.check_files(files)
