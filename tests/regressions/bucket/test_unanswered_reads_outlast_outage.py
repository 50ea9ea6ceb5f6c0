"""BKT-3: an outage of the bucket of 1 s stalls running downloads for 30 s.

For 1 s the bucket reads requests and never answers them, as when its server fails over. It answers every later request at
once. The origin sends at most one more GET for a segment, and then waits 30 s for the lost replies. In the control, the
bucket closes the connections during the outage instead.
"""

import time

import pytest

from regressions.support.bucket import BucketCluster, S3Server
from regressions.support.bucket_faults import enable_request_dropping
from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.cluster import MIB, create_content
from regressions.support.http_client import SlowDownload

OUTAGE_SECONDS = 1
RECOVERY_TIMEOUT = 20


@pytest.mark.bug("H605")
def test_unanswered_reads_outlast_outage():
    images = {f"image-{index}": create_content(index, 80 * MIB) for index in range(2)}
    with S3Server() as server, BucketCluster(server, 1) as cluster:
        proxy = cluster.proxy
        enable_request_dropping(proxy)
        cluster.publish_files(images)
        cluster.restart_origins()
        proxy.delay = 0.3
        downloads = [SlowDownload(cluster, cluster.edges[0], f"/{name}", images[name], 0) for name in images]
        require_condition({download.status for download in downloads} == {200}, "a download has not started")
        if IS_CONTROL:
            proxy.faults["*"] = "reset"
        else:
            proxy.dropped_methods = {"GET", "HEAD"}
        proxy.delay = 0
        time.sleep(OUTAGE_SECONDS)
        proxy.faults.clear()
        proxy.dropped_methods, end_time = set(), time.monotonic()
        outcomes = [download.finish_download() for download in downloads]
        duration = time.monotonic() - end_time
        log_line(f"dropped_count={proxy.dropped_count} {outcomes=} {duration=:.1f}")
        assert outcomes == ["ok"] * len(images)
        assert duration < RECOVERY_TIMEOUT
