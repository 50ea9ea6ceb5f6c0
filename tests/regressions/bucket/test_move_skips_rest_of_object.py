"""BKT-2: `store move bucket` ended without having read most of an object, and the origins deleted its last good copy.

An outage of one object stopped its reading at the first segment. The record of that damage ended during the same pass, and
the object counted as read. Its last segment is wrong. The control has no outage.
"""

import time
from pathlib import Path

import pytest

from regressions.support.bucket import BUCKET, DeployedBucketCluster, FaultyRequestHandler, S3Server
from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, create_content
from regressions.support.commands import run_checked
from regressions.support.disks import get_blob_path
from regressions.support.waiting import wait_until

PACKAGE, IMAGE = create_content("package", 15 * MIB), create_content("image", 60 * MIB)


class OutageHandler(FaultyRequestHandler):
    """Corrupts the end of /package's first object, and fails its reads until they are recorded. Other reads take 1.5 s."""

    def send_reply(self, status, headers, content, is_truncated=False):
        proxy, key = self.server, self.path.removeprefix(f"/{BUCKET}/")
        if self.command == "PUT" and "/site-" not in key and not proxy.damaged_key:
            stored = proxy.store.read_object(key)
            if stored.endswith(PACKAGE[-256:]):
                proxy.damaged_key = key
                proxy.store.write_object(key, stored[:-1] + bytes([stored[-1] ^ 1]))
        super().send_reply(status, headers, content, is_truncated)

    def do_GET(self):
        proxy = self.server
        if proxy.damaged_key and proxy.damaged_key.rpartition(".")[0] in self.path + ".":
            if not IS_CONTROL and "is missing or wrong" not in proxy.log_path.read_text():
                self.send_reply(503, [], b"<Error><Code>ServiceUnavailable</Code></Error>")
                return
        elif self.headers.get("Range", "bytes=0-0") != "bytes=0-0":
            time.sleep(1.5)
        self.forward_request()


@pytest.mark.bug("L961")
def test_move_reads_all_of_an_object_after_its_outage():
    settings = ["publishing.audit_interval=1s"]
    with (
        S3Server() as server,
        DeployedBucketCluster(server, 1, origin_settings=settings, is_configured=False) as cluster,
    ):
        proxy, [origin] = cluster.proxy, cluster.origins
        proxy.RequestHandlerClass, proxy.store, proxy.damaged_key = OutageHandler, server, None
        proxy.log_path = Path(origin["log"])
        cluster.publish_files({"package": PACKAGE, "image": IMAGE})
        cluster.add_store_table(origin, lines="scrub_rate = 0\n")
        cluster.restart_origins()
        run_checked(cluster, "store move bucket")
        require_condition(proxy.damaged_key, "no object was damaged")
        require_condition(wait_until(lambda: not get_blob_path(origin, PACKAGE).exists(), 60), "the local copy stays")
        assert any(server.read_object(key).endswith(PACKAGE[-256:]) for key in server.list_objects()), (
            "no intact copy is left"
        )
