"""BKT-3: after an outage, a bucket that answers each request in 2 s never counts as working again, so uncached files get 503.

In --control it takes 0.5 s.
"""

import pytest

from regressions.support.bucket import DeployedBucketCluster, S3Server
from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import create_content


@pytest.mark.bug("H802", xfail=True)
def test_slow_bucket_refuses_uncached_files():
    files = {name: create_content(name, 300_000) for name in ("package", "other-package")}
    with S3Server() as server, DeployedBucketCluster(server, origin_count=1) as cluster:
        cluster.publish_files(files)
        cluster.erase_caches()
        cluster.proxy.faults = {"*": "reset"}
        require_condition(cluster.fetch_path("/package", timeout=30)[0] == 503, "the outage has no effect")
        cluster.proxy.delay, cluster.proxy.faults = 0.5 if IS_CONTROL else 2, {}
        assert cluster.fetch_until_answered("/other-package", 30)[0] == 200
