"""After an upgrade from 0.5.0, every publish failed if the bucket answers 403 for an absent key.

Ceph long did so for a key whose `s3:ListBucket` is limited to the site's prefix. An origin read the marker's second object,
which 0.5.0 does not write, and never wrote it because of the error. In the control, an absent key gets 404.
"""

import pytest

from regressions.support.bucket import DeployedBucketCluster, FaultyRequestHandler, S3Server
from regressions.support.case import IS_CONTROL
from regressions.support.cluster import BINARY, MIB, create_content, get_release_binary, write_files
from regressions.support.commands import install_binary, run_logged


class ForbiddingHandler(FaultyRequestHandler):
    def send_reply(self, status, headers, content, is_truncated=False):
        if status == 404 and not IS_CONTROL:
            status, headers, content = 403, [], b"<Error><Code>AccessDenied</Code></Error>"
        super().send_reply(status, headers, content, is_truncated)


@pytest.mark.bug("H910")
def test_upgraded_site_publishes_if_absent_keys_are_forbidden(tmp_path):
    with S3Server() as server:
        cluster = DeployedBucketCluster(server, binary=get_release_binary("SPLITKEY_0_5"))
        cluster.proxy.RequestHandlerClass = ForbiddingHandler
        with cluster:
            install_binary(cluster, BINARY)
            for origin in cluster.origins:
                cluster.kill_node(origin)
                cluster.start_node(origin)
                cluster.wait_until_ready(origin)
            files = {"package": create_content("package", MIB)}
            write_files(tmp_path, files)
            publish = run_logged(cluster, "publish", tmp_path)
            assert publish.returncode == 0, publish.output + cluster.run_command("store status").output
            cluster.check_files(files)
