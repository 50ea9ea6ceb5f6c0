"""publishing.md: a removed archive keeps no generations, so its files are deleted.

Trigger: /old is published once. /old/centos is published and removed. /debian is published 20 times, and
`minimum_retention` (1 s here, 48 h by default) passes.
Expected, as in release 0.3.0: an audit deletes the removed file. Got: it is retained until /old has had 16 later generations.
--control leaves out the publish of /old.
"""

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, Cluster, create_content
from regressions.support.commands import run_checked
from regressions.support.disks import get_blob_path
from regressions.support.waiting import measure_wait_time


@pytest.mark.bug("B80")
def test_removed_inner_archive_keeps_files():
    with Cluster(origin_settings=["publishing.minimum_retention=1s", "publishing.audit_interval=1s"]) as cluster:
        if not IS_CONTROL:
            cluster.publish_files({"README": b"retired distributions"}, "--prefix", "/old")
        content = create_content(1, 4 * MIB)
        cluster.publish_files({"image.iso": content}, "--prefix", "/old/centos")
        path = get_blob_path(cluster.origins[0], content)
        require_condition(path.exists(), f"{path} is absent")
        run_checked(cluster, "remove", "/old/centos")
        for version in range(20):
            cluster.publish_files({"Release": b"%d" % version}, "--prefix", "/debian")
        is_deleted = measure_wait_time(lambda: not path.exists(), 40, interval=0.02) is not None
    assert is_deleted, f"the removed file was deleted within 40 s: {is_deleted}"
