"""BKT-3: a bucket that throttles the objects but not the marker never counts as failing.

Every GET of an object gets 503 SlowDown, as when S3 throttles one partition, or a data server is down. Each answer for the
marker resets the origin's timer. So each request still waits 6 s, about 70 GETs go to the throttled bucket for it, and `status`
shows no problem. In the control, the marker is throttled too.
"""

import time

import pytest

from regressions.support.bucket import BucketCluster, S3Server
from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.cluster import KIB, create_content


@pytest.mark.bug("H606", xfail=True)
def test_throttled_objects_go_unnoticed():
    files = {f"package-{index}": create_content(index, 300 * KIB) for index in range(3)}
    with S3Server() as server, BucketCluster(server, 1) as cluster:
        cluster.publish_files(files)
        cluster.proxy.faults["*" if IS_CONTROL else "GET"] = "throttle"
        for name in files:
            start_time, request_count = time.monotonic(), cluster.proxy.request_counts["GET"]
            status = cluster.fetch_path(f"/{name}", timeout=40)[0]
            duration, request_count = time.monotonic() - start_time, cluster.proxy.request_counts["GET"] - request_count
            log_line(f"{status=} {duration=:.1f} {request_count=}")
            require_condition(status == 503, f"the status is {status}")
        assert duration < 4 and cluster.get_store_report()["error"], cluster.run_command("store status").output
