"""PUB-20: blobs that vanish together with their directory are never repaired, and the origin reports none as missing.

Trigger: one `blobs/XX` directory is deleted on one of three running origins. `audit_interval` is 2 s.
Expected: an audit finds the blob missing, and it is fetched from the others.
Got: every audit fails on the directory, `splitkey_origin_missing_blobs` stays 0, and nothing creates it again until a restart.

--control deletes only the file.
"""

import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import Cluster, create_content
from regressions.support.disks import get_blob_path, remove_live_directory
from regressions.support.waiting import measure_wait_time


@pytest.mark.bug("H16")
def test_missing_shard_directory_stops_repair():
    with Cluster(origin_count=3, origin_settings=("publishing.audit_interval=2s",)) as cluster:
        origin, content = cluster.origins[2], create_content("file", 1000)
        cluster.publish_files({"file": content})
        blob_path = get_blob_path(origin, content)
        require_condition(measure_wait_time(blob_path.exists, 20, interval=0.02) is not None, "the origin has the file")
        time.sleep(1)
        blob_path.unlink() if IS_CONTROL else remove_live_directory(blob_path.parent)
        duration = measure_wait_time(blob_path.exists, 40, interval=0.02)
        assert duration is not None, (
            f"seconds until the repair: {duration}; splitkey_origin_missing_blobs: {cluster.sum_metrics(origin, 'origin_missing_blobs')}"
        )
