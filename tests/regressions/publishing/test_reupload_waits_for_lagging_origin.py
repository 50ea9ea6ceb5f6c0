"""PUB-22 (B79): a publish waits for origins outside the majority at most twice its upload time.

Trigger: one of three origins loses its link to the leader. A later file vanishes on every origin, requests notice
that, and the file is published again through the other follower.
Expected, as in release 0.3.0: under 2 s. Got: over 3 s. --control leaves the link up.
"""

import contextlib
import http.client
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, create_content, write_files
from regressions.support.commands import run_checked
from regressions.support.consensus import ConsensusCluster, set_link
from regressions.support.disks import get_blob_path


@pytest.mark.bug("B88")
def test_reupload_waits_for_lagging_origin():
    content = create_content("file", MIB)
    with ConsensusCluster(3, 1) as cluster:
        proxies = cluster.route_through_proxies()
        cluster.restart_origins()
        leader = cluster.find_leader()
        follower, lagging_origin = (origin for origin in cluster.origins if origin is not leader)
        cluster.attach_edge(cluster.edges[0], [follower])
        set_link(proxies, leader, lagging_origin, IS_CONTROL)
        source, config = cluster.directory / "source", cluster.create_admin_config([follower])
        write_files(source, {"file": content})
        run_checked(cluster, "publish", source, config=config)
        time.sleep(2)
        for origin in cluster.origins:
            get_blob_path(origin, content).unlink(missing_ok=True)
        for _ in range(3):
            with contextlib.suppress(OSError, http.client.HTTPException):
                cluster.fetch_path("/file")
        result = run_checked(cluster, "publish", source, config=config)
        require_condition("uploaded 1 blobs" in result.output, result.output)
    assert result.duration < 2, f"the publish took {result.duration} s"
