"""BKT-5: `store resume-collection` forgot the bucket's objects, so that no takedown reached them.

The site has moved to local disks. One origin names an empty prefix, and took the others' outage for a confirmation that the
bucket is lost. The control has no outage.
"""

import pytest

from regressions.support.bucket import DeployedBucketCluster, S3Server
from regressions.support.bucket_faults import add_origin_proxies
from regressions.support.case import IS_CONTROL, log_line
from regressions.support.cluster import MIB, create_content
from regressions.support.commands import run_checked
from regressions.support.waiting import wait_until

SECRET = create_content("secret", MIB)


@pytest.mark.bug("X964")
def test_outage_does_not_confirm_loss_of_bucket():
    with S3Server() as server, DeployedBucketCluster(server) as cluster:
        misconfigured, *others = cluster.origins
        cluster.publish_files({"secret": SECRET})
        run_checked(cluster, "store move local")
        cluster.edit_config(misconfigured, "mirror/site", "mirror/empty")
        proxies = add_origin_proxies(cluster)
        for origin in others * (not IS_CONTROL):
            proxies[origin["name"]].faults["*"] = "throttle"
        log_line(
            cluster.run_command("store resume-collection", config=cluster.create_admin_config([misconfigured])).output
        )
        for proxy in proxies.values():
            proxy.faults.clear()
        cluster.edit_config(misconfigured, "mirror/empty", "mirror/site")
        cluster.restart_origins()
        run_checked(cluster, "takedown", "/secret")
        assert wait_until(lambda: not server.find_keys(SECRET), 40, 0.5), cluster.run_command("store status").output
