"""BAK-2, BKT-6: what `backup` and `restore` make of full and catalog-only backups."""

import shutil

import pytest

from regressions.support.bucket import BucketCluster, S3Server
from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import BINARY, MIB, create_content, get_release_binary, start_command
from regressions.support.commands import erase_origins, install_binary, restore_site, run_checked, run_logged
from regressions.support.waiting import wait_until

FILES = {"small": create_content("small", MIB), "image": create_content("image", 70 * MIB)}


@pytest.mark.bug("L602", "--previous-release")
def test_interrupted_full_run_keeps_catalog_backup_of_previous_release(tmp_path):
    """Release 0.5.0 records no kind, and restores what this release has saved from its origins."""
    previous_binary, backup, other_backup = get_release_binary("SPLITKEY_0_5"), tmp_path / "backup", tmp_path / "other"
    with S3Server() as server, BucketCluster(server, 1, binary=previous_binary) as cluster:
        cluster.publish_files(FILES)
        run_checked(cluster, "backup", "--catalog-only", backup)
        install_binary(cluster, BINARY)
        run_checked(cluster, "backup", "--catalog-only", other_backup)
        if not IS_CONTROL:
            cluster.proxy.delay = 1
            process = start_command(cluster, "backup", backup)
            wait_until(lambda: any(backup.glob(f"blobs/*/*-{MIB}")), 30, 0.01)
            process.kill()
            require_condition(process.wait() != 0, "the full backup was not interrupted")
            cluster.proxy.delay = 0
        erase_origins(cluster)
        result = run_logged(cluster, "restore", "--replace-site", backup, config=cluster.origins[0]["config"])
        assert result.returncode == 0, result.output
        restore_site(cluster, backup)
        cluster.check_files(FILES)
        assert run_logged(cluster, "backup", "--catalog-only", backup).returncode == 0
        assert not list(backup.glob("blobs/??/*"))

        install_binary(cluster, previous_binary)
        restore_site(cluster, other_backup)
        run_checked(cluster, "export", tmp_path / "copy")
        assert (tmp_path / "copy/image").read_bytes() == FILES["image"]


@pytest.mark.bug("L602", "--without-content")
def test_full_backup_without_content_is_not_taken_for_catalog_only(tmp_path):
    """`restore` exited with 0 and used the bucket, whose objects may be long gone."""
    backup = tmp_path / "backup"
    with S3Server() as server, BucketCluster(server, 1) as cluster:
        cluster.publish_files({"small": FILES["small"]})
        run_checked(cluster, "backup", backup)
        shutil.rmtree(backup / "blobs")
        erase_origins(cluster)
        result = run_logged(cluster, "restore", "--replace-site", backup, config=cluster.origins[0]["config"])
        assert result.returncode == 1 and "--use-bucket" in result.stderr and "resume-collection" not in result.stderr
        assert "only copies" in restore_site(cluster, backup, "--accept-data-loss").stderr
        restore_site(cluster, backup, "--use-bucket")
        cluster.check_files({"small": FILES["small"]})


@pytest.mark.bug("B755")
def test_catalog_backup_names_damaged_files(tmp_path):
    """It exited with 0 although the site had recorded an object as lost. --control loses none."""
    with S3Server() as server, BucketCluster(server, 1) as cluster:
        cluster.publish_files({"small": FILES["small"]})
        if not IS_CONTROL:
            server.delete_object(*server.find_keys(FILES["small"]))
            cluster.erase_caches()
            require_condition(cluster.fetch_until_answered("/small", 1)[0] == 503, "the file is served")
            is_recorded = wait_until(lambda: cluster.get_store_report().get("damaged_blob_count"), 60)
            require_condition(is_recorded, cluster.get_store_report())
        result = run_logged(cluster, "backup", "--catalog-only", tmp_path / "backup")
        assert (result.returncode, "/small" in result.stderr) == ((0, False) if IS_CONTROL else (1, True))
        restore_site(cluster, tmp_path / "backup")
        assert cluster.fetch_until_answered("/hello.txt", 60)[0] == 200
