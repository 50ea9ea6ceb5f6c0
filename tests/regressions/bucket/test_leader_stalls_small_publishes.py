"""PUB-27, PUB-22: after a restore, a leader whose bucket does not answer delays small publishes by 30 s each.

Trigger: the restored site has yet to list its objects. A follower gets a publish of content that the bucket has.
Expected: the follower asks its own bucket about that object. Got: the leader asked, with no timeout of its own.
--control leaves the leader's bucket intact.
"""

import pytest

from regressions.support.bucket import DeployedBucketCluster, S3Server
from regressions.support.bucket_faults import add_origin_proxies
from regressions.support.case import IS_CONTROL
from regressions.support.cluster import write_files
from regressions.support.commands import restore_site, run_checked


@pytest.mark.bug("H1123")
def test_leader_stalls_small_publishes():
    with S3Server() as server, DeployedBucketCluster(server) as cluster:
        proxies = add_origin_proxies(cluster)
        cluster.publish_files({"package": b"content"})
        run_checked(cluster, "backup", cluster.directory / "backup", "--catalog-only")
        for proxy in proxies.values():
            proxy.faults = {"LIST": "hold"}
        restore_site(cluster, cluster.directory / "backup")
        leader = cluster.find_leader(60)
        config = cluster.create_admin_config([next(origin for origin in cluster.origins if origin is not leader)])
        if not IS_CONTROL:
            proxies[leader["name"]].faults = {"*": "hold"}
        write_files(cluster.directory / "source", {"copy": b"content"})
        assert run_checked(cluster, "publish", cluster.directory / "source", config=config).duration < 25
