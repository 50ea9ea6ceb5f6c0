"""A commit at an origin that had not applied the record of an upload read that content from the bucket and wrote it again.

Trigger: publishes through a follower that receives the leader's entries late.
"""

import pytest

from regressions.support.bucket import BucketCluster, S3Server


@pytest.mark.bug("B432")
def test_commit_repeats_upload():
    with S3Server() as server, BucketCluster(server, origin_settings=["publishing.scrub_rate=0"]) as cluster:
        proxies = cluster.route_through_proxies()
        cluster.restart_origins()
        leader = cluster.find_leader(60)
        follower = next(origin for origin in cluster.origins if origin is not leader)
        proxies[leader["name"], follower["name"]].delay = 0.05
        config = cluster.create_admin_config([follower])
        cluster.proxy.request_counts.clear()
        for index in range(5):
            # The proxy would count the read of a file of one byte as a probe.
            process = cluster.start_publish({"file": b"version %d" % index}, config=config)
            output, _ = process.communicate(timeout=280)
            assert process.returncode == 0, output
        assert cluster.proxy.request_counts["GET"] == 0, cluster.proxy.request_counts
