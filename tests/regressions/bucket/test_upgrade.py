"""A site with a bucket works while some of its origins run release 0.5.0."""

import pytest

from regressions.support.bucket import PROMPT_COLLECTION, BucketCluster, DeployedBucketCluster, S3Server
from regressions.support.bucket_faults import find_marker_key
from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import BINARY, MIB, create_content, get_release_binary, write_files
from regressions.support.commands import install_binary, run_checked, upgrade_stopped_site
from regressions.support.waiting import wait_until


def test_each_origin_writes_and_the_site_deletes_during_an_upgrade(tmp_path):
    previous_binary = get_release_binary("SPLITKEY_0_5")
    with (
        S3Server() as server,
        BucketCluster(server, origin_settings=PROMPT_COLLECTION, binary=previous_binary) as cluster,
    ):
        install_binary(cluster, BINARY)
        for upgraded in cluster.origins:
            cluster.kill_node(upgraded)
            cluster.start_node(upgraded)
            cluster.wait_until_ready(upgraded)
            for origin in cluster.origins:
                files = {origin["name"]: create_content((upgraded["name"], origin["name"]), MIB)}
                write_files(tmp_path, files)
                run_checked(cluster, "publish", tmp_path, config=cluster.create_admin_config([origin]))
                cluster.check_files(files)
            run_checked(cluster, "takedown", f"/{origin['name']}")
            (tmp_path / origin["name"]).unlink()
            assert wait_until(lambda content=files[origin["name"]]: not server.find_keys(content), 60, 0.3)
            assert "(!)" not in cluster.run_command("store status").output


@pytest.mark.bug("B896")
def test_site_that_has_left_its_bucket_reports_no_problem():
    """After the upgrade it looked for failed uploads in a bucket that was given up, and reported that for good."""
    previous_binary = get_release_binary("SPLITKEY_0_5")
    with (
        S3Server() as server,
        DeployedBucketCluster(server, 1, origin_settings=PROMPT_COLLECTION, binary=previous_binary) as cluster,
    ):
        run_checked(cluster, "store move local")
        is_empty = wait_until(lambda: cluster.get_store_report().get("object_count") == 0, 60, 0.3)
        require_condition(is_empty, "the site still has objects")
        if not IS_CONTROL:
            server.delete_object(find_marker_key(server))
        upgrade_stopped_site(cluster, BINARY)
        assert wait_until(lambda: "The bucket" not in run_checked(cluster, "store status").output, 30, 0.3)
        assert wait_until(lambda: "(!)" not in run_checked(cluster, "store status").output, 30, 0.3)
