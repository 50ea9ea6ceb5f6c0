"""BKT-4: an object that the store's disk has corrupted never shows in `status`, and no publish replaces it.

Bytes of SeaweedFS's volume file are overwritten. The server notices the wrong checksum and cuts each GET of that object,
while HEAD and listings still show it. The origins count that as an outage and record no damage, even with
`store.scrub_rate`. So the file gets 503 for good, and each publish of it exits 0 without an upload. In the control,
a PUT of wrong bytes damages the same object.
"""

import pytest

from regressions.support.bucket import BucketCluster, S3Server
from regressions.support.bucket_faults import corrupt_volume
from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.cluster import KIB, create_content, write_files
from regressions.support.commands import run_checked, run_logged
from regressions.support.waiting import wait_until


@pytest.mark.bug("L601")
def test_unreadable_object_is_never_replaced(tmp_path):
    content, tree = create_content("package", 300 * KIB), tmp_path / "tree"
    write_files(tree, {"package": content})
    settings = ["publishing.audit_interval=200ms", "store.scrub_rate=100MiB"]
    with S3Server() as server, BucketCluster(server, 1, origin_settings=settings) as cluster:
        # The scrub must not read the object before it is damaged.
        cluster.proxy.faults["LIST"] = "hold"
        run_checked(cluster, "publish", tree)
        [key] = [key for key, size in server.list_objects().items() if size >= len(content)]
        if IS_CONTROL:
            server.write_object(key, server.read_object(key)[::-1])
        else:
            corrupt_volume(server, content)
        cluster.proxy.faults.clear()

        def is_damage_reported():
            require_condition(cluster.fetch_path("/package", timeout=40)[0] != 200, "the object is intact")
            return cluster.get_store_report().get("damaged_blob_count")

        wait_until(is_damage_reported, 35)
        log_line(cluster.run_command("store status").output)
        run_logged(cluster, "publish", tree, "--checksum")
        status, body, _ = cluster.fetch_until_answered("/package", 3)
        assert (status, body == content) == (200, True)
