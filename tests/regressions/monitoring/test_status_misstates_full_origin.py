"""OPS-4, REP-12: for an origin with a full disk, `status` states a false impact.

One origin of three has no room for a new file, and the edge uses only that origin. `status` says that it "answers 503"
for the file. Expected: the impact matches what clients get. Got: every request gets 200, as replication.md says.
--control leaves the disk free.
"""

import time

import pytest

from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.cluster import MIB, create_content
from regressions.support.commands import get_cluster_status, restrict_edge
from regressions.support.consensus import ConsensusCluster
from regressions.support.disks import use_loop_disks
from regressions.support.http_client import fetch_responses


@pytest.mark.bug("B642", xfail=True)
def test_status_misstates_full_origin():
    with ConsensusCluster(3) as cluster, use_loop_disks(cluster, cluster.origins[2:], 128 * MIB) as disks:
        origin = cluster.origins[2]
        restrict_edge(cluster, cluster.edges[0], origin)
        if not IS_CONTROL:
            disks[0].fill_disk(4 * MIB)
        cluster.publish_files({"image": create_content(1, 20 * MIB)})
        time.sleep(8)
        statuses = {status for status, _ in fetch_responses(cluster, ["/image"] * 5)}
        require_condition(cluster.sum_metrics(origin, 'origin_responses_total.*"200"') >= 5, f"statuses: {statuses}")
        impacts = [problem["impact"] for problem in get_cluster_status(cluster)["problems"]]
        log_line(statuses, impacts)
    assert 503 in statuses or not any("answers 503" in impact for impact in impacts), f"statuses {statuses}: {impacts}"
