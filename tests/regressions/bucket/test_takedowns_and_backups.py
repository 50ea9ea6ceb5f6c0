"""BKT-5, BKT-6: a takedown destroys only its own content, so neither it nor a restore stands in the other's way."""

import re

import pytest

from regressions.support.bucket import PROMPT_COLLECTION, BucketCluster, FaultyRequestHandler, S3Server
from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import KIB, MIB, create_content
from regressions.support.commands import restore_site, run_checked
from regressions.support.waiting import wait_until

TIMEOUT = 60
SMALL_FILES = {f"small/{index}": create_content(index, 4 * KIB) for index in range(10)}
SECRETS = {"first": create_content("first", 4 * KIB), "second": create_content("second", 200 * KIB)}
LARGE_FILES = {"leak": create_content("leak", MIB), "package": create_content("package", MIB)}


def take_down(cluster, name, content):
    """Returns whether `content` has then left the bucket."""
    run_checked(cluster, "takedown", f"/{name}")
    return wait_until(lambda: not cluster.server.find_keys(content), TIMEOUT, 0.5)


@pytest.mark.bug("L743")
def test_earlier_catalog_backup_keeps_the_other_files_of_the_pack(tmp_path):
    """The takedown deleted the pack at once, and a restore of any earlier backup lost its other files."""
    with S3Server() as server, BucketCluster(server, 1) as cluster:
        cluster.publish_files(SMALL_FILES | SECRETS)
        run_checked(cluster, "backup", "--catalog-only", tmp_path / "backup")
        for name, content in SECRETS.items() if not IS_CONTROL else ():
            require_condition(take_down(cluster, name, content), "the content stays in the bucket")
        restore_site(cluster, tmp_path / "backup")
        cluster.erase_caches()
        require_condition(cluster.fetch_until_answered("/hello.txt", TIMEOUT)[0] == 200, "the site does not serve")
        assert {name: cluster.fetch_until_answered(f"/{name}", 3)[1] for name in SMALL_FILES} == SMALL_FILES
        # This history has no takedown, so a publish must bring the content back.
        cluster.publish_files(SMALL_FILES | SECRETS)
        cluster.check_files(SECRETS)


class WriteOnceStoreHandler(FaultyRequestHandler):
    def do_PUT(self):
        if self.path.split("/", 2)[2] in self.server.store.list_objects():
            self.rfile.read(int(self.headers["Content-Length"]))
            self.send_reply(501, [], b"<Error><Code>NotImplemented</Code></Error>")
        else:
            self.forward_request()


def test_pack_is_deleted_if_the_store_refuses_its_redaction():
    with S3Server() as server, BucketCluster(server, 1) as cluster:
        cluster.proxy.RequestHandlerClass, cluster.proxy.store = WriteOnceStoreHandler, server
        cluster.restart_origins()
        cluster.publish_files(SMALL_FILES | SECRETS)
        assert take_down(cluster, "first", SECRETS["first"])
        cluster.erase_caches()
        cluster.check_files(SMALL_FILES)


def test_redacted_pack_is_deleted_after_the_delay():
    settings = ["publishing.audit_interval=200ms", "store.deletion_delay=5s"]
    with S3Server() as server, BucketCluster(server, 1, origin_settings=settings) as cluster:
        cluster.publish_files(SMALL_FILES | SECRETS)
        [key] = server.find_keys(SECRETS["first"])
        assert take_down(cluster, "first", SECRETS["first"])
        assert wait_until(lambda: key not in server.list_objects(), TIMEOUT, 0.5)
        [blob_hash] = re.findall("[0-9a-f]{64}", run_checked(cluster, "takedown", "--list").stdout)
        run_checked(cluster, "takedown", "--lift", blob_hash)
        assert "uploaded 1 blobs" in cluster.publish_files(SMALL_FILES | SECRETS).output
        cluster.erase_caches()
        cluster.check_files(SMALL_FILES | SECRETS)


@pytest.mark.bug("X744")
@pytest.mark.bug("X744", "--to-disks")
def test_takedown_needs_no_resumption_after_a_restore(tmp_path):
    """Nothing was deleted until `store resume-collection`, and after a restore to disks not even then."""
    with S3Server() as server, BucketCluster(server, 1, origin_settings=PROMPT_COLLECTION) as cluster:
        cluster.publish_files(SMALL_FILES | SECRETS | LARGE_FILES)
        [pack_key] = server.find_keys(SECRETS["first"])
        is_to_disks = "--to-disks" in ARGUMENTS
        run_checked(cluster, "backup", *["--catalog-only"] * (not is_to_disks), tmp_path / "backup")
        if not IS_CONTROL:
            restore_site(cluster, tmp_path / "backup")
        assert take_down(cluster, "leak", LARGE_FILES["leak"]) and take_down(cluster, "first", SECRETS["first"])
        assert IS_CONTROL or all(content in server.read_object(pack_key) for content in SMALL_FILES.values())
        assert server.find_keys(LARGE_FILES["package"])
        cluster.check_files(SMALL_FILES)
        run_checked(cluster, "store resume-collection")
        assert wait_until(lambda: pack_key not in server.list_objects(), TIMEOUT, 0.5)
        assert IS_CONTROL or not is_to_disks or wait_until(lambda: not server.list_objects(), TIMEOUT, 0.5)
        cluster.check_files(SMALL_FILES)


@pytest.mark.parametrize("command", ["store resume-collection", "store move bucket"])
def test_site_that_is_restored_to_disks_can_give_up_its_bucket(tmp_path, command):
    with S3Server() as server, BucketCluster(server, 1) as cluster:
        cluster.publish_files(LARGE_FILES)
        run_checked(cluster, "backup", tmp_path / "backup")
        cluster.edit_config(cluster.origins[0], "mirror/site", "mirror/second")
        restore_site(cluster, tmp_path / "backup")
        assert ("has forgotten" in run_checked(cluster, command).output) == (command == "store resume-collection")
        assert command == "store move bucket" or cluster.get_store_report()["object_count"] == 0
        run_checked(cluster, "store move bucket")
        assert sum(server.list_objects("second/").values()) >= 2 * MIB
        cluster.check_files(LARGE_FILES)


@pytest.mark.bug("X747", xfail=True)
def test_takedown_misses_the_object_of_a_lost_publish(tmp_path):
    """No catalog names an object that was written after the backup, so a takedown of its content leaves it."""
    secret = LARGE_FILES["leak"]
    with S3Server() as server, BucketCluster(server, 1, origin_settings=PROMPT_COLLECTION) as cluster:
        run_checked(cluster, "backup", "--catalog-only", tmp_path / "backup")
        if not IS_CONTROL:
            cluster.publish_files({"leak": secret})
        restore_site(cluster, tmp_path / "backup")
        run_checked(cluster, "store resume-collection")
        cluster.publish_files({"leak": secret})
        run_checked(cluster, "takedown", "/leak")
        cluster.wait_for_rounds(8)
        assert not server.find_keys(secret)
