"""REP-11: with one origin of three out of service, the others continue.

Trigger: one origin's `blobs` directory is deleted, so its /ready is 503.
Expected: the edge uses the other two origins. Got: some new clients wait 5 s and get 503, also with release 0.3.0.

--control keeps the directory.
"""

import time

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import KIB, Cluster, create_content
from regressions.support.disks import remove_live_directory
from regressions.support.http_client import fetch_path


@pytest.mark.bug("H89")
def test_detached_origin_keeps_getting_clients():
    with Cluster(origin_count=3) as cluster:
        cluster.publish_files({"image": create_content(1, 700 * KIB)})
        if not IS_CONTROL:
            remove_live_directory(f"{cluster.origins[0]['data_directory']}/blobs")
        time.sleep(12)
        statuses = [fetch_path(cluster, "/image")[0] for _ in range(18)]
    assert set(statuses) == {200}, f"statuses: {statuses}"
