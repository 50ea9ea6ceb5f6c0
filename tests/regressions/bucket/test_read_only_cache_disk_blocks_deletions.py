"""PUB-15, BKT-1: a cache disk that has become read-only stops all deletions from the origin's healthy blob store.

The manual says that a cache disk that cannot be written is skipped. Each removal of a local blob first unlinks its segments
from every cache disk, and ends at EROFS, which the kernel also returns for an absent file. The site has moved to local disks
and still has `[store]`, as the manual asks. A file that was never cached is taken down, and stays. In the control, the disk is writable.
"""

import subprocess
from pathlib import Path

import pytest

from regressions.support.bucket import BucketCluster, S3Server
from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, create_content
from regressions.support.commands import run_checked
from regressions.support.disks import get_blob_path
from regressions.support.waiting import wait_until


@pytest.mark.bug("X605", xfail=True)
def test_read_only_cache_disk_blocks_deletions(tmp_path):
    secret, disk = create_content("secret", 3 * MIB), tmp_path / "disk"
    subprocess.run(["mount", "--mkdir", "-t", "tmpfs", "tmpfs", disk], check=True)
    with S3Server() as server, BucketCluster(server, 1) as cluster:
        [origin] = cluster.origins
        cluster.edit_config(
            origin, r"\[store\]\n", f'[store]\ncache_disks = [{{ directory = "{disk}/cache", size = "1GiB" }}]\n'
        )
        cluster.restart_origins()
        # These fill all of the cache's 256 subdirectories.
        cluster.publish_files({f"small/{index}": create_content(index, 100) for index in range(3000)})
        run_checked(cluster, "store move local")
        cluster.publish_files({"secret": secret})
        require_condition(get_blob_path(origin, secret).exists(), "the origin lacks the blob")
        if not IS_CONTROL:
            subprocess.run(["mount", "-o", "remount,ro", disk], check=True)
        run_checked(cluster, "takedown", "/secret")
        is_deleted = wait_until(lambda: not get_blob_path(origin, secret).exists(), 15)
        assert is_deleted, Path(origin["log"]).read_text()[-400:]
