"""BKT-5: a forced recovery of the former cluster stops all deletions of the cluster that has replaced it, for good.

The marker in the bucket holds the highest cluster epoch, although the site is chosen by the replacement epoch. After
`restore --replace-site`, the former cluster is revived with `recover --accept-data-loss`, without `--replace-site`, and then
stopped. The site deletes nothing any more, even after `store resume-collection`. In the control, that recovery is left out.
"""

import time

import pytest

from regressions.support.bucket import BucketCluster, S3Server
from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, create_content
from regressions.support.commands import run_checked
from regressions.support.identity import isolate_origins, start_nodes
from regressions.support.waiting import wait_until


@pytest.mark.bug("X606", xfail=True)
def test_former_cluster_fences_site(tmp_path):
    secret = create_content("secret", MIB)
    with S3Server() as server, BucketCluster(server, 2, origin_settings=["publishing.audit_interval=200ms"]) as cluster:
        former, spare = cluster.origins
        cluster.publish_files({"secret": secret})
        run_checked(cluster, "origins remove", spare["name"])
        run_checked(cluster, "backup", "--catalog-only", tmp_path / "backup")
        config, former_config = isolate_origins(cluster, [spare]), cluster.create_admin_config([former])
        run_checked(cluster, "restore", "--replace-site", tmp_path / "backup", config=spare["config"])
        start_nodes(cluster, [spare])
        require_condition(
            wait_until(lambda: "later epoch" in str(cluster.get_store_report(former_config)), 30),
            "the former cluster has not noticed its replacement",
        )
        if not IS_CONTROL:
            # Epochs have a resolution of one second.
            time.sleep(2)
            run_checked(cluster, "recover", "--accept-data-loss", config=former_config)
            # Each origin checks the marker every 10 s.
            time.sleep(12)
        cluster.kill_node(former)
        run_checked(cluster, "store resume-collection", config=config)
        run_checked(cluster, "takedown", "/secret", config=config)
        is_deleted = wait_until(lambda: not server.find_keys(secret), 15, 0.5)
        assert is_deleted, cluster.run_command("store status", config=config).output
