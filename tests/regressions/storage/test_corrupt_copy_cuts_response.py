"""PUB-20: one origin's corrupt copy of a file cuts a response, although the other origins have good copies.

Trigger: a bit flips near the end of the copy of the only origin that the edge uses, and a client downloads the file.
Expected: the download completes.
Got: it is reset where the origin cannot compute the tags. Only a later attempt succeeds.

--control flips no bit. --passthrough uses a client without a CBC suite, and --small a file that the worker tags itself.
"""

import asyncio

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import MIB, create_content
from regressions.support.consensus import ConsensusCluster
from regressions.support.disks import flip_bit, get_blob_path
from regressions.support.http_client import create_passthrough_context, fetch_paths
from regressions.support.waiting import wait_until


@pytest.mark.bug("U9")
@pytest.mark.bug("U9", "--small")
@pytest.mark.bug("U9", "--passthrough")
def test_corrupt_copy_cuts_response():
    with ConsensusCluster(3, 1) as cluster:
        origin, content = cluster.origins[0], create_content("file", (2 if "--small" in ARGUMENTS else 8) * MIB - 1)
        cluster.publish_files({"file": content})
        paths = [get_blob_path(holder, content) for holder in cluster.origins]
        require_condition(wait_until(lambda: all(path.exists() for path in paths), 30), "an origin lacks the file")
        cluster.attach_edge(cluster.edges[0], [origin])
        if not IS_CONTROL:
            flip_bit(paths[0], len(content) - 300_000)
        if "--passthrough" in ARGUMENTS:
            cluster.tls_context = create_passthrough_context(cluster)
        outcomes = asyncio.run(fetch_paths(cluster, cluster.edges[0], {"/file": content}, ["/file"]))
    assert outcomes == {"ok": 1}, f"the download gave {outcomes}"
