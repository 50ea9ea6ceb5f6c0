"""ADM-2, PUB-20: a file that the origin knows to be lost answers 200 and a reset instead of 503.

Trigger: a file is downloaded in passthrough mode, so the edge does not cache it. Its only copy is then truncated.
Expected: 503 or the whole content, once a read has found the loss.
Got: 200 and a reset on every request. The origin's workers still list the blob as present, and tag it from their memory cache.
--control omits the downloads before the loss.
"""

import collections
import os

from fleet_helpers import create_passthrough_context
from harness import MIB, Cluster, create_content, report_result, require_condition
from storage_helpers import IS_CONTROL, fetch_responses, get_blob_path, get_option

content = create_content("file", get_option("--file-size", 3 * MIB))


def count_statuses(cluster, request_count):
    return dict(collections.Counter(status for status, _ in fetch_responses(cluster, ["/file"] * request_count)))


with Cluster() as cluster:
    cluster.publish_files({"file": content})
    if not IS_CONTROL:
        split_context, cluster.tls_context = cluster.tls_context, create_passthrough_context(cluster)
        require_condition(200 in count_statuses(cluster, 24), "/file is not served")
        cluster.tls_context = split_context
    os.truncate(get_blob_path(cluster.origins[0], content), 0)
    rounds = [count_statuses(cluster, 4) for _ in range(3)]
report_result({*rounds[1], *rounds[2]} <= {200, 503}, f"outcomes of three rounds of requests: {rounds}")
