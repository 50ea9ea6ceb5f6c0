"""BKT-3, BKT-6: one object fails for some seconds while the others can be read, as when one server of a store restarts.

That is recorded as damage, although the object is intact.
"""

import ssl
import time

import pytest

from regressions.support.bucket import DeployedBucketCluster, FaultyRequestHandler, S3Server
from regressions.support.case import ARGUMENTS, IS_CONTROL, log_line, require_condition
from regressions.support.cluster import MIB, create_content, start_command
from regressions.support.waiting import wait_until


class PartialOutageHandler(FaultyRequestHandler):
    """Cuts the replies for `failing_key` after their head, for `outage_seconds` after the first."""

    def send_reply(self, status, headers, content, is_truncated=False):
        proxy = self.server
        is_affected = self.path.endswith(proxy.failing_key)
        if is_affected and proxy.outage_start is None:
            proxy.outage_start = time.monotonic()
        is_in_outage = proxy.outage_start is not None and time.monotonic() < proxy.outage_start + proxy.outage_seconds
        super().send_reply(status, headers, content, is_in_outage and (is_affected or IS_CONTROL))


def schedule_outage(cluster, key, seconds):
    """The first read of `key` starts the outage. In the control, all other reads fail too."""
    proxy = cluster.proxy
    proxy.failing_key, proxy.outage_start, proxy.outage_seconds = key, None, seconds
    proxy.RequestHandlerClass = PartialOutageHandler
    cluster.restart_origins()


@pytest.mark.bug("H911")
def test_download_waits_out_a_partial_outage():
    """A download that had started was cut as soon as the damage was recorded, instead of waiting for 30 s."""
    files = {"image": create_content("image", 10 * MIB), "other": create_content("other", MIB)}
    with S3Server() as server, DeployedBucketCluster(server, 1) as cluster:
        cluster.publish_files(files)
        [key] = [key for key in server.list_objects() if key.endswith(".1")]
        schedule_outage(cluster, key, 22)
        # In split mode, the edge would resume the response from its descriptor.
        cluster.tls_context.minimum_version = ssl.TLSVersion.TLSv1_3
        status, body, _ = cluster.fetch_path("/image", timeout=60)
        log_line(f"the download has ended {time.monotonic() - cluster.proxy.outage_start:.1f} s into the outage")
        assert (status, body == files["image"]) == (200, True), body[:200]


@pytest.mark.bug("B912", "export")
@pytest.mark.bug("B912", "backup")
@pytest.mark.bug("B912", "move")
def test_commands_read_an_object_after_a_partial_outage(tmp_path):
    """Until the next `publishing.audit_interval`, these commands took the object for lost without reading it."""
    files = {"package": create_content("package", MIB), "other": create_content("other", MIB)}
    with S3Server() as server, DeployedBucketCluster(server, 1) as cluster:
        cluster.publish_files(files)
        schedule_outage(cluster, *server.find_keys(files["package"]), 600)

        def is_recorded():
            require_condition(cluster.fetch_path("/package", timeout=40)[0] == 503, "the object has not failed")
            return cluster.get_store_report().get("damaged_blob_count")

        require_condition(wait_until(is_recorded, 10 if IS_CONTROL else 90) or IS_CONTROL, "no damage is recorded")

        def is_idle():
            request_count = cluster.proxy.request_counts["GET"]
            return not wait_until(lambda: cluster.proxy.request_counts["GET"] > request_count, 5)

        # An examination that still runs would end the record.
        require_condition(wait_until(is_idle, 120), "the origin keeps reading the object")
        cluster.proxy.outage_seconds = 0
        cluster.check_files({"other": files["other"]})
        command = ["store move local"] if "move" in ARGUMENTS else [ARGUMENTS[0], tmp_path / "output"]
        process = start_command(cluster, *command)
        if not wait_until(lambda: process.poll() is not None, 60):
            process.kill()
        output = process.communicate()[0]
        log_line(output)
        assert process.returncode == 0, output
