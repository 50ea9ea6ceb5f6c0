"""BKT-4: a file whose object lacks a later part gets status 200 and a cut body instead of 503.

A file of 20 MiB has three keys, and the second is deleted. Even after `store status` has reported the file, each request
gets status 200, 8 MiB and a closed connection. In the control, the first key is deleted.
"""

import pytest

from regressions.support.bucket import BucketCluster, S3Server
from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, create_content
from regressions.support.waiting import wait_until


@pytest.mark.bug("B603", xfail=True)
def test_known_damage_is_cut():
    with S3Server() as server, BucketCluster(server, origin_settings=["publishing.audit_interval=200ms"]) as cluster:
        cluster.publish_files({"image": create_content("image", 20 * MIB)})
        [key] = [key for key in server.list_objects() if key.endswith(".1")]
        server.delete_object(key[:-1] + "0" if IS_CONTROL else key)
        require_condition(
            wait_until(lambda: cluster.get_store_report().get("damaged_blob_count") == 1, 30),
            "the scrub has not found the missing key",
        )
        outcomes = [(status, body[:60]) for status, body, _ in (cluster.fetch_path("/image") for _ in range(3))]
        assert [status for status, _ in outcomes] == [503] * 3, outcomes
