"""OPS-3, PUB-20 (H46): an origin whose `blobs` directory vanishes stays ready and refuses every file until it is restarted.

Trigger: `blobs` is deleted on one running origin of three.
Expected: within 30 s it serves the file again, or /ready is 503.
Got: /ready is 200, and the file gets 503. The store's descriptor names a deleted directory, in which nothing can be created.
--control deletes only the entries of `blobs`.
"""

import subprocess
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import MIB, create_content
from regressions.support.consensus import ConsensusCluster


@pytest.mark.bug("H75")
def test_vanished_store_stays_ready():
    CONTENT = create_content(1, MIB)
    with ConsensusCluster(3, 1) as cluster:
        origin = cluster.origins[0]
        cluster.attach_edge(cluster.edges[0], [origin])
        paths = Path(origin["data_directory"]).glob("blobs/*" if IS_CONTROL else "blobs")
        subprocess.run(["rm", "-r", *paths], check=True)
        cluster.publish_files({"image": CONTENT})
        status, body, _ = cluster.fetch_until_answered("/image", 30)
        is_ready = cluster.is_ready(origin)
    assert body == CONTENT or not is_ready, f"the file gets {status}; the origin is ready: {is_ready}"
