"""BKT-1, PUB-2, PUB-22: a publish never succeeds over a healthy but slow link to the bucket, and keeps no progress.

The link carries 40 Mbit/s, so 384 MiB need 81 s. The origin starts all 48 PUTs of 8 MiB at once, and each has a fixed
timeout of 50 s. They share the link and time out together, so no pack is recorded and every attempt starts from nothing.
The control publishes the same files over the same link, 64 MiB at a time.
"""

import itertools

import pytest

from regressions.support.bucket import BucketCluster, FaultyRequestHandler, S3Server
from regressions.support.bucket_faults import limit_upload_rate
from regressions.support.case import IS_CONTROL, log_line
from regressions.support.cluster import MIB, create_content


@pytest.mark.bug("H601")
def test_slow_bucket_link_fails_publish():
    file_count = 48
    batch_length = 8 if IS_CONTROL else file_count
    with S3Server() as server, BucketCluster(server, 1) as cluster:
        limit_upload_rate(cluster.proxy.server_port, "40mbit")
        for start in range(0, file_count, batch_length):
            indexes = range(start, start + batch_length)
            publish = cluster.start_publish({f"package-{index}": create_content(index, 8 * MIB) for index in indexes})
            output = publish.communicate()[0]
            log_line(f"object_count={cluster.get_store_report().get('object_count')}: {output}")
            assert publish.returncode == 0, output


class LostWriteHandler(FaultyRequestHandler):
    """Never answers the first PUT of a large object."""

    def do_PUT(self):
        if int(self.headers["Content-Length"]) > MIB and next(self.server.large_put_counter) == 0 and not IS_CONTROL:
            self.rfile.read()
            self.close_connection = True
        else:
            self.forward_request()


@pytest.mark.bug("H601", "--starved")
def test_starved_write_is_repeated_alone():
    """One PUT that timed out while the others succeeded failed its whole pack."""
    files = {f"package-{index}": create_content(index, 2 * MIB) for index in range(4)}
    with S3Server() as server, BucketCluster(server, 1) as cluster:
        cluster.proxy.RequestHandlerClass, cluster.proxy.large_put_counter = LostWriteHandler, itertools.count()
        cluster.restart_origins()
        publish = cluster.start_publish(files)
        output = publish.communicate()[0]
        assert publish.returncode == 0, output
        assert next(cluster.proxy.large_put_counter) == len(files) + (not IS_CONTROL)
        cluster.check_files(files)
