"""PUB-1, BKT-4: the prefix was erased while the origins ran, and a publish then exited with 0 and uploaded nothing.

The marker went before the last object, so the origins wrote it again, and `store move bucket` found nothing to do.
In the control, the origins are stopped during the deletion.
"""

import pytest

from regressions.support.bucket import DeployedBucketCluster, S3Server
from regressions.support.bucket_faults import list_all_keys, stop_bucket_requests
from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, create_content, write_files
from regressions.support.commands import run_checked, run_logged
from regressions.support.waiting import wait_until


@pytest.mark.bug("L913")
def test_publish_refills_a_prefix_that_was_erased_gradually(tmp_path):
    files = {"index": b"index", "package": create_content("package", MIB)}
    write_files(tmp_path, files)
    with S3Server() as server, DeployedBucketCluster(server) as cluster:
        run_checked(cluster, "publish", tmp_path)
        stop_bucket_requests(cluster)
        if not IS_CONTROL:
            cluster.restart_origins()
        objects = server.list_objects()
        for key in set(list_all_keys(server)) - set(objects):
            server.delete_object(key)
        if not IS_CONTROL:
            is_restored = wait_until(lambda: any("site/site-" in key for key in list_all_keys(server)), 30)
            require_condition(is_restored, "no origin has written the marker")
        for key in objects:
            server.delete_object(key)
        if IS_CONTROL:
            cluster.restart_origins()
        run_logged(cluster, "store move bucket")
        assert run_logged(cluster, "publish", tmp_path).returncode == 0
        assert all(map(server.find_keys, files.values())), "the publish has confirmed files that the bucket lacks"
        cluster.check_files(files)
