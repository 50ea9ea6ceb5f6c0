"""A restored or rehearsed cluster reads the site's bucket, and deletes nothing from it unless it is told to."""

from pathlib import Path

import pytest

from regressions.support.bucket import PROMPT_COLLECTION, BucketCluster, S3Server
from regressions.support.cluster import KIB, MIB, create_content, write_files
from regressions.support.commands import restore_site, run_checked
from regressions.support.identity import isolate_origins, start_nodes
from regressions.support.waiting import wait_until

FILES = {"index": create_content("index", KIB), "package": create_content("package", 3 * MIB)}
REPLACE_ALL = ("--delete", "--max-delete", "1000")


def test_catalog_backup_is_restored_and_its_lost_objects_are_uploaded_again(tmp_path):
    with S3Server() as server, BucketCluster(server, origin_settings=PROMPT_COLLECTION) as cluster:
        cluster.publish_files(FILES)
        run_checked(cluster, "backup", "--catalog-only", tmp_path / "backup")
        later = create_content("later", MIB)
        cluster.publish_files(FILES | {"package": later})
        assert wait_until(lambda: not server.find_keys(FILES["package"]), 60)
        restore_site(cluster, tmp_path / "backup")
        assert "uploaded 1 blobs" in cluster.publish_files(FILES).output
        cluster.check_files(FILES)

        assert "resume-collection" in cluster.run_command("status").stdout
        delete_count = cluster.proxy.request_counts["DELETE"]
        cluster.publish_files({"index": b"new"}, *REPLACE_ALL)
        assert not wait_until(lambda: cluster.proxy.request_counts["DELETE"] > delete_count, 3)
        run_checked(cluster, "store resume-collection")
        assert wait_until(lambda: not any(map(server.find_keys, FILES.values())), 60)
        cluster.wait_for_rounds(3)
        assert server.find_keys(later), "an object of the lost history was deleted"


@pytest.mark.bug("X510")
def test_full_backup_is_restored_without_the_bucket(tmp_path):
    with S3Server() as server, BucketCluster(server, 1) as cluster:
        cluster.publish_files(FILES)
        run_checked(cluster, "backup", tmp_path / "backup")
        assert cluster.run_command("backup", "--catalog-only", tmp_path / "backup").returncode != 0
        cluster.proxy.faults["*"] = "reset"
        assert "resume-collection" in restore_site(cluster, tmp_path / "backup").output
        cluster.check_files(FILES)
        assert cluster.get_store_report()["phase"] == "local"
        cluster.proxy.faults.clear()
        run_checked(cluster, "takedown", "/package")
        assert wait_until(lambda: not server.find_keys(FILES["package"]), 60)


def test_rehearsal_reads_the_bucket_and_deletes_nothing(tmp_path):
    with S3Server() as server, BucketCluster(server, 4, origin_settings=PROMPT_COLLECTION) as cluster:
        *members, spare = cluster.origins
        cluster.publish_files(FILES)
        run_checked(cluster, "origins remove", spare["name"])
        run_checked(cluster, "backup", "--catalog-only", tmp_path / "backup")
        config = isolate_origins(cluster, [spare])
        config.write_text("rehearsal = true\n" + Path(config).read_text())
        run_checked(cluster, "restore", "--rehearsal", tmp_path / "backup", config=spare["config"])
        start_nodes(cluster, [spare])
        run_checked(cluster, "export", tmp_path / "copy", config=config)
        assert (tmp_path / "copy/package").read_bytes() == FILES["package"]

        site_config = cluster.create_admin_config(members)
        write_files(tmp_path / "other", {"other": create_content("other", MIB)})
        run_checked(cluster, "takedown", "/package", config=config)
        run_checked(cluster, "publish", tmp_path / "other", *REPLACE_ALL, config=config)
        refusal = cluster.run_command("store resume-collection", config=config)
        assert refusal.returncode != 0 and "a rehearsal never deletes" in refusal.output, refusal.output
        cluster.wait_for_rounds(4, site_config)
        cluster.check_files(FILES)
        run_checked(cluster, "export", tmp_path / "other-copy", config=config)


def test_replaced_cluster_stops_deleting(tmp_path):
    with S3Server() as server, BucketCluster(server, 4, origin_settings=PROMPT_COLLECTION) as cluster:
        *members, spare = cluster.origins
        cluster.publish_files(FILES)
        run_checked(cluster, "origins remove", spare["name"])
        run_checked(cluster, "backup", "--catalog-only", tmp_path / "backup")
        config, former_config = isolate_origins(cluster, [spare]), cluster.create_admin_config(members)
        run_checked(cluster, "restore", "--replace-site", tmp_path / "backup", config=spare["config"])
        start_nodes(cluster, [spare])
        assert wait_until(lambda: "later epoch" in str(cluster.get_store_report(former_config)), 60)
        run_checked(cluster, "takedown", "/package", config=former_config)
        assert not wait_until(lambda: not server.find_keys(FILES["package"]), 4, 0.5)
        run_checked(cluster, "export", tmp_path / "copy", config=config)
        assert (tmp_path / "copy/package").read_bytes() == FILES["package"]
