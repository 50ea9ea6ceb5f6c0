"""PUB-20: one origin's corrupt copy of a file cuts a response, although the other origins have good copies.

Trigger: a bit flips near the end of the copy of the only origin that the edge uses, and a client downloads the file.
Expected: the download completes.
Got: it is reset where the origin cannot compute the tags. Only a later attempt succeeds.

--control flips no bit.
"""

from consensus_helpers import IS_CONTROL, ConsensusCluster, wait_until
from harness import MIB, create_content, report_result, require_condition
from storage_helpers import flip_bit, get_blob_path

with ConsensusCluster(3, 1) as cluster:
    origin, content = cluster.origins[0], create_content("file", 8 * MIB)
    cluster.publish_files({"file": content})
    paths = [get_blob_path(holder, content) for holder in cluster.origins]
    require_condition(wait_until(lambda: all(path.exists() for path in paths), 30), "an origin lacks the file")
    cluster.attach_edge(cluster.edges[0], [origin])
    if not IS_CONTROL:
        flip_bit(paths[0], 7 * MIB)
    status, body, _ = cluster.fetch_path("/file", timeout=30)
report_result(body == content, f"the download gave {status}")
