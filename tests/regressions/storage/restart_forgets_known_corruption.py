"""PUB-20: after a restart, a publish exits 0 without uploading a file that was already found corrupt on every origin.

Trigger: a bit flips in a sole origin's blob. A request finds it, and `status` advises a publish. The origin restarts in place, and
the directory is published again.
Expected: "if none has a good copy, the next publish uploads it".
Got: the finding was only in memory, so the publish uploads nothing, and the file still cannot be downloaded.

--control omits the restart. All settings are defaults.
"""

import time

from harness import Cluster, create_content, report_result, require_condition
from storage_helpers import IS_CONTROL, fetch_responses, flip_bit, get_blob_path, wait_until

with Cluster() as cluster:
    origin, content = cluster.origins[0], create_content("file", 100_000)
    cluster.publish_files({"file": content})
    flip_bit(get_blob_path(origin, content), 5)
    require_condition(fetch_responses(cluster, ["/file"])[0][0] != 200, "the origin finds the corruption")
    require_condition(
        wait_until(lambda: cluster.sum_metrics(origin, "origin_missing_blobs"), 10) is not None, "the origin reports it"
    )
    IS_CONTROL or cluster.restart_node(origin)
    time.sleep(3)
    result = cluster.publish_files({"file": content})
    status, body = fetch_responses(cluster, ["/file"])[0]
    report_result(body == content, f"after {result.output!r}, the file answers {status}")
