"""CRED-2: an origin that is cut off from the others finishes its responses through an edge that they have revoked.

Trigger: a passthrough download runs, its origin loses its links to the other two, and the edge is revoked there.
Expected: the download ends. Got: it completes. --control has no partition.
"""

import ssl
import time

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import MIB, create_content
from regressions.support.commands import run_checked
from regressions.support.consensus import ConsensusCluster, set_link
from regressions.support.http_client import SlowDownload


@pytest.mark.bug("X6", xfail=True, strict=False)
def test_cut_off_origin_serves_revoked_edge():
    with ConsensusCluster(3, 1) as cluster:
        (origin, *others), edge, content = cluster.origins, cluster.edges[0], create_content("image", 50 * MIB)
        cluster.publish_files({"image": content})
        proxies = cluster.route_through_proxies()
        cluster.restart_origins()
        cluster.attach_edge(edge, [origin])
        cluster.tls_context.minimum_version = ssl.TLSVersion.TLSv1_3
        download = SlowDownload(cluster, edge, "/image", content, bytes_per_second=300_000)
        for other in [] if IS_CONTROL else others:
            set_link(proxies, origin, other, False)
        time.sleep(5)
        run_checked(
            cluster, "revoke", edge["name"], "--role", "edge", "--force", config=cluster.create_admin_config(others)
        )
        time.sleep(3)
        outcome = download.finish_download()
    assert outcome != "ok", f"the download through the revoked edge ended with: {outcome}"
