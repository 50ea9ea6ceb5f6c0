"""PUB-13: `rollback` refuses to revert several archives without `--prefix /`.

17 `remove` commands each withdraw a file from /debian, /fedora and /ubuntu, so their publishes expire. The catalog still records
the three archives. Then one file is withdrawn from /fedora and another from /ubuntu. `rollback` without `--prefix` must refuse,
but knows only /debian, and republishes both files. `--control` runs 10 commands, so the publishes are retained.
"""

import time

from harness import Cluster, report_result
from procedures import IS_CONTROL, fetch_path, run_checked

ARCHIVES = ("/debian", "/fedora", "/ubuntu")
WITHDRAWN_PATHS = ("/fedora/30", "/ubuntu/31")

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
report_result(statuses == [404, 404] and "several archives" in result.output, f"statuses {statuses}: {result.output}")
