"""With a bucket, the leader previews each small publish and then declines it, so it runs in separate requests.

Trigger: a publish of two small files through a follower.
Expected: the leader writes them as one object. If its bucket does not answer, the follower does, and the leader's late
object harms nothing. Got: the follower always wrote them.
"""

import pytest

from regressions.support.bucket import DeployedBucketCluster, S3Server
from regressions.support.bucket_faults import add_origin_proxies
from regressions.support.cluster import create_content, write_files
from regressions.support.commands import run_checked
from regressions.support.waiting import wait_until


@pytest.mark.bug("B1041")
def test_small_publish_is_declined():
    with S3Server() as server, DeployedBucketCluster(server) as cluster:
        proxies, files = add_origin_proxies(cluster), {}

        def publish_through_follower(leader):
            """Returns the number of objects that each origin has written, if any."""
            files.update({name: create_content(files.get(name, name), 4000) for name in ("index", "package")})
            write_files(cluster.directory / "source", files)
            follower = next(origin for origin in cluster.origins if origin is not leader)
            for proxy in proxies.values():
                proxy.request_counts.clear()
            config = cluster.create_admin_config([follower])
            run_checked(cluster, "publish", cluster.directory / "source", config=config)
            cluster.check_files(files)
            return {name: proxy.request_counts["PUT"] for name, proxy in proxies.items() if proxy.request_counts["PUT"]}

        def is_written_by_leader():
            leader = cluster.find_leader(60)
            return publish_through_follower(leader) == {leader["name"]: 1}

        # An election or a slow upload also leads to the separate requests, the latter for a minute.
        assert wait_until(is_written_by_leader, 90)
        leader = cluster.find_leader(60)
        proxies[leader["name"]].faults = {"PUT": "hold"}
        assert set(publish_through_follower(leader)) - {leader["name"]}
        proxies[leader["name"]].faults = {}
        cluster.erase_caches()
        cluster.check_files(files)
