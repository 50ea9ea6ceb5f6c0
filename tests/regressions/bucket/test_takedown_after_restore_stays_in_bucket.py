"""BKT-5, PUB-15: after a full backup of a bucket's site is restored, a takedown leaves its content in the bucket.

Trigger: the documented `restore --replace-site`, then `store move bucket` to the same prefix, and a takedown.
Expected: no object has the content, or a command refuses, or `status` names the former objects.
Got: every command exits with 0, and the former object stays. --control restores with `--use-bucket`.
"""

import pytest

from regressions.support.bucket import PROMPT_COLLECTION, BucketCluster, S3Server
from regressions.support.case import IS_CONTROL
from regressions.support.cluster import MIB, create_content
from regressions.support.commands import restore_site, run_checked, run_logged
from regressions.support.waiting import wait_until

FILES = {"leak": create_content("leak", MIB), "package": create_content("package", MIB)}


@pytest.mark.bug("X609", xfail=True)
def test_takedown_after_restore_stays_in_bucket(tmp_path):
    with S3Server() as server, BucketCluster(server, 1, origin_settings=PROMPT_COLLECTION) as cluster:
        cluster.publish_files(FILES)
        run_checked(cluster, "backup", tmp_path / "backup")
        restore_site(cluster, tmp_path / "backup", *["--use-bucket"] * IS_CONTROL)
        if run_logged(cluster, "store move bucket").returncode != 0:
            assert not IS_CONTROL
            return
        run_logged(cluster, "store resume-collection")
        run_logged(cluster, "takedown", "/leak")
        is_deleted = wait_until(lambda: not server.find_keys(FILES["leak"]), 15, 0.5)
        run_logged(cluster, "store status")
        is_reported = "object" in run_logged(cluster, "status").output
        assert is_deleted or is_reported, f"{server.find_keys(FILES['leak'])} still have the content"
