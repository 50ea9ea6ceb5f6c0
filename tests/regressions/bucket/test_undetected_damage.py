"""BKT-4, PUB-1, PUB-20: what the bucket loses or corrupts is found, and what it still has is not reported."""

import pytest

from regressions.support.bucket import BucketCluster, FaultyRequestHandler, S3Server
from regressions.support.bucket_faults import list_all_keys, stop_bucket_requests
from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import KIB, MIB, create_content, write_files
from regressions.support.commands import restore_site, run_checked, run_logged
from regressions.support.disks import get_blob_path
from regressions.support.waiting import wait_until


@pytest.mark.bug("L730")
def test_scrub_finds_a_corrupt_object_by_default(tmp_path):
    """The scrub compared only sizes, so publishes confirmed a corrupt object until a client had requested it."""
    content = create_content("package", 300 * KIB)
    write_files(tmp_path, {"package": content})
    with S3Server() as server, BucketCluster(server, 1, origin_settings=["publishing.audit_interval=1s"]) as cluster:
        run_checked(cluster, "publish", tmp_path)
        [key] = server.find_keys(content)
        if not IS_CONTROL:
            server.write_object(key, server.read_object(key)[::-1])
            wait_until(lambda: cluster.get_store_report().get("damaged_blob_count"), 40, 0.3)
        run_checked(cluster, "publish", tmp_path)
        assert any(server.read_object(key).endswith(content[-KIB:]) for key in server.find_keys(content))


@pytest.mark.bug("L732")
def test_publish_refills_an_emptied_bucket(tmp_path):
    """With the whole prefix lost, a publish exited with 0 and uploaded nothing, and no command accepted the bucket."""
    files = {"index": b"index", "package": create_content("package", MIB)}
    write_files(tmp_path, files)
    with S3Server() as server, BucketCluster(server) as cluster:
        run_checked(cluster, "publish", tmp_path)
        if not IS_CONTROL:
            stop_bucket_requests(cluster)
            while keys := list_all_keys(server):
                for key in keys:
                    server.delete_object(key)
            cluster.restart_origins()
            is_noticed = wait_until(
                lambda: all(cluster.sum_metrics(origin, "origin_bucket_failing") for origin in cluster.origins), 60
            )
            require_condition(is_noticed, "an origin has not noticed the loss")
            refusal = run_logged(cluster, "publish", tmp_path, "--timeout", "1s")
            assert refusal.returncode == 1 and "store move bucket" in refusal.output, refusal.output
        cluster.proxy.faults["LIST"] = "hold"
        run_checked(cluster, "store move bucket")
        run_checked(cluster, "publish", tmp_path)
        cluster.check_files(files)


class AbsentBucketHandler(FaultyRequestHandler):
    """Answers NoSuchBucket to the first `absent_count` reads of objects."""

    def do_GET(self):
        if "Range" in self.headers and self.server.absent_count > 0:
            self.server.absent_count -= 1
            self.send_reply(404, [], b"<Error><Code>NoSuchBucket</Code></Error>")
        else:
            self.forward_request()


@pytest.mark.bug("B733")
def test_brief_absence_of_the_bucket_is_no_damage():
    """Two replies of NoSuchBucket had an intact object reported, until a round of collection read it again."""
    files = {"package": create_content("package", MIB)}
    with S3Server() as server, BucketCluster(server, 1) as cluster:
        cluster.publish_files(files)
        cluster.proxy.RequestHandlerClass, cluster.proxy.absent_count = AbsentBucketHandler, 0 if IS_CONTROL else 2
        cluster.restart_origins()
        cluster.check_files(files)
        require_condition(cluster.proxy.absent_count == 0, "the reads have not met the fault")
        assert not wait_until(lambda: cluster.get_store_report().get("damaged_blob_count"), 5, 0.3)


@pytest.mark.bug("L610", "--after-move")
def test_audit_replaces_an_object_that_is_lost_after_the_move():
    """The bucket lost an object between the end of the move and the audit, which deleted the last copy."""
    files = {"package": create_content("package", 3 * MIB)}
    settings = ["publishing.audit_interval=1h"]
    with S3Server() as server, BucketCluster(server, 1, origin_settings=settings, is_configured=False) as cluster:
        [origin] = cluster.origins
        cluster.publish_files(files)
        cluster.add_store_table(origin)
        cluster.restart_origins()
        run_checked(cluster, "store move bucket")
        if not IS_CONTROL:
            server.delete_object(*server.find_keys(files["package"]))
        # The scrub must not find the loss first.
        cluster.proxy.faults["LIST"] = "hold"
        cluster.edit_config(origin, 'audit_interval = "1h"', 'audit_interval = "200ms"')
        cluster.restart_origins()
        assert wait_until(lambda: not get_blob_path(origin, files["package"]).exists(), 60)
        assert server.find_keys(files["package"]), "the last copy was deleted"
        cluster.erase_caches()
        cluster.check_files(files)


@pytest.mark.bug("H604", "--restore")
def test_restore_needs_no_marker(tmp_path):
    """`restore` refused a bucket that had every object but the marker."""
    files = {"package": create_content("package", MIB)}
    with S3Server() as server, BucketCluster(server, 1) as cluster:
        cluster.publish_files(files)
        run_checked(cluster, "backup", "--catalog-only", tmp_path / "backup")
        stop_bucket_requests(cluster)
        for key in [] if IS_CONTROL else set(list_all_keys(server)) - set(server.list_objects()):
            server.delete_object(key)
        restore_site(cluster, tmp_path / "backup")
        cluster.check_files(files)
        assert wait_until(lambda: any("site/site-" in key for key in list_all_keys(server)), 30)


class SilentObjectHandler(FaultyRequestHandler):
    """Never answers a GET of `silent_key`."""

    def do_GET(self):
        if self.path.endswith(self.server.silent_key) and not IS_CONTROL:
            # Returns when the origin closes the connection.
            self.rfile.read()
            self.close_connection = True
        else:
            self.forward_request()


@pytest.mark.bug("L601", "--silent")
def test_object_that_never_answers_is_replaced(tmp_path):
    """Each request gave up before the read had failed, so the object was never reported."""
    files = {"package": create_content("package", MIB), "other": create_content("other", MIB)}
    write_files(tmp_path, files)
    with S3Server() as server, BucketCluster(server, 1) as cluster:
        run_checked(cluster, "publish", tmp_path)
        [cluster.proxy.silent_key] = server.find_keys(files["package"])
        cluster.proxy.RequestHandlerClass = SilentObjectHandler
        cluster.restart_origins()

        def is_served_or_reported():
            status = cluster.fetch_path("/package", timeout=40)[0]
            return status == 200 or cluster.get_store_report().get("damaged_blob_count")

        assert wait_until(is_served_or_reported, 150)
        cluster.check_files({"other": files["other"]})
        run_checked(cluster, "publish", tmp_path)
        cluster.check_files(files)
