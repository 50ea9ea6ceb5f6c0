"""BKT-2, PUB-20: after `store move bucket`, all origins delete their copies of a file that the bucket does not have.

Trigger: the store acknowledges a PUT, and keeps the object with one flipped bit. With --lost, it keeps the object for
the move's HEAD, and loses it before the move ends.
Expected: the file is still served, from a local copy or a new object. Got: exit 0, no copy, and status 503.
--control stores every object correctly.
"""

import pytest

from regressions.support.bucket import BUCKET, BucketCluster, FaultyRequestHandler, S3Server
from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import MIB, create_content
from regressions.support.commands import run_logged
from regressions.support.disks import get_blob_path
from regressions.support.waiting import wait_until

FILES = {"package": create_content("package", 3 * MIB), "other": create_content("other", 3 * MIB)}


class DamagingHandler(FaultyRequestHandler):
    """Damages the first object of /package once, just before the reply that confirms it."""

    def send_reply(self, status, headers, content, is_truncated=False):
        proxy, key = self.server, self.path.removeprefix(f"/{BUCKET}/")
        is_lost = "--lost" in ARGUMENTS
        if self.command == ("HEAD" if is_lost else "PUT") and not proxy.damaged_keys and not IS_CONTROL:
            stored = bytearray(proxy.s3_server.read_object(key))
            if (offset := stored.find(FILES["package"][:256])) >= 0:
                proxy.damaged_keys.append(key)
                stored[offset + 100] ^= 1
                proxy.s3_server.delete_object(key) if is_lost else proxy.s3_server.write_object(key, bytes(stored))
        super().send_reply(status, headers, content, is_truncated)


@pytest.mark.bug("L610", xfail=True)
@pytest.mark.bug("L610", "--lost", xfail=True)
def test_move_deletes_last_good_copies():
    settings = ["publishing.audit_interval=5s"]
    with S3Server() as server, BucketCluster(server, origin_settings=settings, is_configured=False) as cluster:
        proxy = cluster.proxy
        proxy.RequestHandlerClass, proxy.s3_server, proxy.damaged_keys = DamagingHandler, server, []

        def count_copies(name):
            return sum(get_blob_path(origin, FILES[name]).exists() for origin in cluster.origins)

        cluster.publish_files(FILES)
        for origin in cluster.origins:
            cluster.add_store_table(origin)
        cluster.restart_origins()
        require_condition(wait_until(lambda: count_copies("package") == 3, 30), "an origin lacks /package")
        result = run_logged(cluster, "store move bucket")
        require_condition(IS_CONTROL or proxy.damaged_keys, "no object was damaged")
        wait_until(lambda: count_copies("other") == count_copies("package") == 0, 15)
        cluster.erase_caches()
        status, body, _ = cluster.fetch_until_answered("/package", 8)
        assert (status, body == FILES["package"]) == (200, True), (
            f"the move exited with {result.returncode}; {count_copies('package')} local copies remain; status {status}"
        )
