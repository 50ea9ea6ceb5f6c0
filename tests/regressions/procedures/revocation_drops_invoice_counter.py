"""OPS-6: the counter for invoices is an upper bound of what each edge delivered.

An edge delivers a file and is revoked. Its series leaves /metrics within a second, so the next scrape never sees the
bytes since the previous one. `--control` revokes nothing. `--listed` first waits until the edge has series.
"""

import sys
import time

from harness import MIB, Cluster, create_content, report_result, require_condition
from procedures import IS_CONTROL, fetch_path, run_checked

with Cluster() as cluster:
    if "--listed" in sys.argv:
        deadline = time.monotonic() + 60
        while not cluster.get_metrics(cluster.origins[0], "edge_bytes_total"):
            require_condition(time.monotonic() < deadline, "the edge has no series")
            time.sleep(0.1)
    content = create_content("file", 8 * MIB)
    cluster.publish_files({"file": content})
    require_condition(fetch_path(cluster, "/file")[2] == content, "the download failed")
    if not IS_CONTROL:
        run_checked(cluster, "revoke", cluster.edges[0]["name"])
    time.sleep(5)
    byte_count = cluster.sum_metrics(cluster.origins[0], 'edge_bytes_total.*kind="released"')
report_result(byte_count >= len(content), f"the counter has {byte_count:.0f} of {len(content)} delivered bytes")
