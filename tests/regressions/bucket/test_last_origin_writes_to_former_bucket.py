"""BKT-1, BKT-3: after a majority had switched to a copy of the bucket, the last origin confirmed publishes to the former one.

It relied on its earlier proof for 60 s, so the files were lost when it was switched too. In the control, it is restarted with
its former bucket before the publish.
"""

import time

import pytest

from regressions.support.bucket import DeployedBucketCluster, S3Server
from regressions.support.bucket_faults import list_all_keys
from regressions.support.case import IS_CONTROL, log_line
from regressions.support.cluster import MIB, create_content, write_files
from regressions.support.commands import run_checked


@pytest.mark.bug("L960")
def test_last_origin_confirms_nothing_in_former_bucket(tmp_path):
    files = {"package": create_content("package", MIB)}
    with S3Server() as server, DeployedBucketCluster(server) as cluster:
        last, *switched = cluster.origins
        config = cluster.create_admin_config([last])

        def restart_origin(origin):
            cluster.kill_node(origin)
            cluster.start_node(origin)
            cluster.wait_until_ready(origin)

        # Its proof must be recent.
        restart_origin(last)
        proved_at = time.monotonic()
        write_files(tmp_path, {"index": b"index"})
        run_checked(cluster, "publish", tmp_path, config=config)
        for key in list_all_keys(server):
            server.write_object(key.replace("site/", "replica/", 1), server.read_object(key))
        for origin in switched:
            cluster.edit_config(origin, "mirror/site", "mirror/replica")
        for origin in switched + [last] * IS_CONTROL:
            restart_origin(origin)
        # A restarted origin compares the buckets within a second.
        time.sleep(2)
        write_files(tmp_path, files)
        log_line(f"the proof is {time.monotonic() - proved_at:.0f} s old")
        result = cluster.run_command("publish", "--timeout", "10s", tmp_path, config=config)
        log_line(result.output)
        cluster.edit_config(last, "mirror/site", "mirror/replica")
        cluster.erase_caches()
        if result.returncode != 0:
            assert "copy of the site's bucket" in result.output
            run_checked(cluster, "publish", tmp_path, config=config)
        assert cluster.fetch_until_answered("/package", 10)[:2] == (200, files["package"])
