"""BKT-4, PUB-25: after a restore and `store resume-collection`, a publish is confirmed although its objects are gone.

The manual says that after a restore the next publish uploads what is gone. A publish asks the bucket only while collection
is suspended. Once that is resumed it relies on the scrub, which lists a large bucket for up to a day; a held listing stands
for that here. The publish exits 0 without an upload, and its file gets 503. In the control, collection is resumed after it.
"""

import pytest

from regressions.support.bucket import PROMPT_COLLECTION, BucketCluster, S3Server
from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, create_content, start_command, write_files
from regressions.support.commands import restore_site, run_checked, run_logged
from regressions.support.waiting import wait_until


@pytest.mark.bug("L603", xfail=True)
def test_resume_collection_skips_object_check(tmp_path):
    content = create_content("package", MIB)
    write_files(tmp_path / "tree", {"package": content})
    with S3Server() as server, BucketCluster(server, 1, origin_settings=PROMPT_COLLECTION) as cluster:
        run_checked(cluster, "publish", tmp_path / "tree")
        run_checked(cluster, "backup", "--catalog-only", tmp_path / "backup")
        run_checked(cluster, "remove", "/package")
        require_condition(wait_until(lambda: not server.find_keys(content), 60), "the object was not collected")
        cluster.proxy.faults["LIST"] = "hold"
        restore_site(cluster, tmp_path / "backup")
        # A fix may refuse this, or wait for the scrub.
        resumption = None if IS_CONTROL else start_command(cluster, "store resume-collection")
        wait_until(lambda: IS_CONTROL or resumption.poll() is not None, 10)
        require_condition(run_logged(cluster, "publish", tmp_path / "tree").returncode == 0, "the publish has failed")
        cluster.proxy.faults.clear()
        status, body, _ = cluster.fetch_until_answered("/package", 5)
        assert (status, body == content) == (200, True)
