"""PUB-13: `rollback` refuses to revert several archives without `--prefix /`.

17 `remove` commands each withdraw a file from /debian, /fedora and /ubuntu, so their publishes expire. The catalog still records
the three archives. Then one file is withdrawn from /fedora and another from /ubuntu. `rollback` without `--prefix` must refuse,
but knows only /debian, and republishes both files. `--control` runs 10 commands, so the publishes are retained.
"""

import time

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import Cluster
from regressions.support.commands import run_checked
from regressions.support.http_client import fetch_path

ARCHIVES = ("/debian", "/fedora", "/ubuntu")
WITHDRAWN_PATHS = ("/fedora/30", "/ubuntu/31")


@pytest.mark.bug("L57")
def test_rollback_ignores_recorded_archives():
    with Cluster(origin_settings=["publishing.minimum_retention=1s"]) as cluster:
        for prefix in ARCHIVES:
            cluster.publish_files({str(index): b"package" for index in range(40)}, "--prefix", prefix)
        for index in range(10 if IS_CONTROL else 17):
            generation = run_checked(cluster, "remove", *(f"{prefix}/{index}" for prefix in ARCHIVES)).stdout.split()[1]
        for path in WITHDRAWN_PATHS:
            run_checked(cluster, "remove", path)
        time.sleep(5)
        result = cluster.run_command("rollback", generation)
        statuses = [fetch_path(cluster, path)[0] for path in WITHDRAWN_PATHS]
    assert statuses == [404, 404] and "several archives" in result.output, f"statuses {statuses}: {result.output}"
