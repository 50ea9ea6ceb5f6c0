"""BKT-5, BKT-2: while only the leader cannot reach the bucket, no takedown is deleted from it and no move proceeds.

The manual says of one origin that cannot reach the bucket that edges prefer the others and that it writes nothing. If
that origin is the leader, it stays the leader, and no other origin collects or moves. In the control, a follower is cut off.
"""

import pytest

from regressions.support.bucket import BucketCluster, S3Server
from regressions.support.bucket_faults import add_origin_proxies
from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, create_content
from regressions.support.commands import run_checked
from regressions.support.waiting import wait_until


@pytest.mark.bug("X602")
def test_leader_without_bucket_blocks_takedown():
    secret = create_content("secret", MIB)
    with S3Server() as server, BucketCluster(server) as cluster:
        proxies = add_origin_proxies(cluster)
        cluster.publish_files({"secret": secret})
        leader = cluster.find_leader()
        target = next(origin for origin in cluster.origins if (origin is leader) != IS_CONTROL)
        proxies[target["name"]].faults["*"] = "reset"
        cluster.publish_files({"other": create_content("other", MIB)})
        require_condition(server.find_keys(secret), "the bucket lacks the content")
        run_checked(cluster, "takedown", "/secret")
        is_deleted = wait_until(lambda: not server.find_keys(secret), 30, 0.5)
        assert is_deleted, cluster.run_command("store status").output
