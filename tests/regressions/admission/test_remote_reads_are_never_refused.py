"""ADM-2: an origin that lacks content admits more than its peers' uplink caps can supply, so its responses stall.

Trigger: the full origin has the default cap, and its peers 10 Mbit/s. Forty clients ask it for a file of 2 MiB each.
Expected: each is served or refused within 15 s. --control leaves room on its disk.
"""

import collections

import pytest

from regressions.support.blob_disks import make_origin_full
from regressions.support.case import IS_CONTROL
from regressions.support.cluster import MIB, create_content
from regressions.support.consensus import DeployedConsensusCluster
from regressions.support.http_client import fetch_responses


@pytest.mark.bug("B120", xfail=True)
def test_remote_reads_are_never_refused():
    files = {f"/package-{index}": create_content(index, 2 * MIB) for index in range(40)}
    with DeployedConsensusCluster(3) as cluster:
        *peers, origin = cluster.origins
        for peer in peers:
            cluster.edit_config(peer, r"uplink_megabits_per_second = \d+", "uplink_megabits_per_second = 10")
        cluster.restart_origins()
        if not IS_CONTROL:
            make_origin_full(cluster, origin)
        cluster.attach_edge(cluster.edges[0], [origin])
        cluster.publish_files(files)
        outcomes = collections.Counter(status for status, _ in fetch_responses(cluster, files, timeout=15))
    assert outcomes.keys() <= {200, 503}, dict(outcomes)
