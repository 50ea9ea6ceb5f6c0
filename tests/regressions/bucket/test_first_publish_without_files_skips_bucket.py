"""BKT-1: a site with `[store]` keeps its content on the origins' disks if its first publish has no file.

The manual says to add `[store]` before the first publish. If that publish has only directories and symlinks, the site
never adopts the bucket: later publishes are confirmed without any object, fill the origins' disks, and neither they nor
`status` say so. In the control, the first publish has a file too.
"""

import pytest

from regressions.support.bucket import BucketCluster, S3Server
from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.cluster import MIB, create_content, write_files
from regressions.support.commands import erase_origins, run_checked
from regressions.support.waiting import wait_until


@pytest.mark.bug("B600", xfail=True)
def test_first_publish_without_files_skips_bucket(tmp_path):
    content, tree = create_content("package", 3 * MIB), tmp_path / "tree"
    with S3Server() as server, BucketCluster(server, 1) as cluster:
        erase_origins(cluster)
        cluster.start_node(cluster.origins[0])
        require_condition(
            wait_until(lambda: cluster.run_command("bootstrap", "--first", "--replace-site").returncode == 0, 30),
            "`bootstrap` has failed",
        )
        (tree / "pool").mkdir(parents=True)
        (tree / "current").symlink_to("pool")
        write_files(tree, {"README": b"text"} if IS_CONTROL else {})
        run_checked(cluster, "publish", tree)
        write_files(tree, {"pool/package": content})
        log_line(run_checked(cluster, "publish", tree).output)
        log_line(cluster.run_command("status").output)
        assert server.find_keys(content), cluster.run_command("store status").output
