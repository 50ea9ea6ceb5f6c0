"""BKT-4: during a switch to a copy of the bucket, the origin that was not restarted yet reported new objects as missing.

It kept its earlier proof that the other voters share its bucket, so edges did not avoid it either. In the control, it is
restarted with its former bucket.
"""

from pathlib import Path

import pytest

from regressions.support.bucket import DeployedBucketCluster, S3Server
from regressions.support.bucket_faults import list_all_keys
from regressions.support.case import IS_CONTROL, log_line
from regressions.support.cluster import MIB, create_content, write_files
from regressions.support.commands import run_checked
from regressions.support.waiting import wait_until


@pytest.mark.bug("B915")
def test_origin_at_former_bucket_records_no_damage(tmp_path):
    files = {f"package-{index}": create_content(index, MIB) for index in range(12)}
    with S3Server() as server, DeployedBucketCluster(server) as cluster:
        last, *switched = cluster.origins
        cluster.attach_edge(cluster.edges[0], [last])
        write_files(tmp_path, {"index": b"index"})
        run_checked(cluster, "publish", tmp_path, config=cluster.create_admin_config([last]))
        for key in list_all_keys(server):
            server.write_object(key.replace("site/", "replica/", 1), server.read_object(key))
        for origin in switched:
            cluster.edit_config(origin, "mirror/site", "mirror/replica")
        for origin in switched + [last] * IS_CONTROL:
            cluster.kill_node(origin)
            cluster.start_node(origin)
            cluster.wait_until_ready(origin)
        write_files(tmp_path, files)
        run_checked(cluster, "publish", tmp_path, config=cluster.create_admin_config(switched))

        def is_noticed():
            log_line([cluster.fetch_path(f"/{name}")[0] for name in files])
            return cluster.sum_metrics(last, "origin_bucket_failing")

        assert wait_until(is_noticed, 20, 1), cluster.run_command("store status").output
        assert "is missing or wrong in the bucket" not in Path(last["log"]).read_text()
