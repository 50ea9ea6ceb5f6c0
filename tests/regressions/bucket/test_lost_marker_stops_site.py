"""BKT-4: the loss of one object, the site's marker, stops all uncached reads and all publishes for good.

The manual says that a missing object costs its own files, and that a publish repairs it. It does not mention the key
`PREFIX/site-*`. Once that key is gone, every intact file that is not cached gets 503, and `publish` and
`restore` fail. No command writes the marker again. In the control, another object is deleted.
"""

import pytest

from regressions.support.bucket import BucketCluster, S3Server
from regressions.support.bucket_faults import find_marker_key
from regressions.support.case import IS_CONTROL, log_line
from regressions.support.cluster import MIB, create_content, write_files
from regressions.support.commands import run_logged
from regressions.support.waiting import wait_until


@pytest.mark.bug("H604")
def test_lost_marker_stops_site(tmp_path):
    files = {name: create_content(name, MIB) for name in ("a", "b", "c")}
    with S3Server() as server, BucketCluster(server) as cluster:
        cluster.publish_files(files)
        server.delete_object(server.find_keys(files["c"])[0] if IS_CONTROL else find_marker_key(server))
        wait_until(lambda: all(cluster.sum_metrics(origin, "origin_bucket_failing") for origin in cluster.origins), 15)
        write_files(tmp_path, files | {"d": create_content("d", MIB)})
        exit_code = run_logged(cluster, "publish", tmp_path, "--timeout", "3s").returncode
        log_line(cluster.run_command("store status").output)
        statuses = [cluster.fetch_until_answered(f"/{name}", 3)[0] for name in ("a", "b")]
        assert (exit_code, statuses) == (0, [200, 200])
