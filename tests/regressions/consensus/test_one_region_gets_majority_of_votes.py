"""REP-13, REP-11: voters are chosen without regard to regions, so the loss of one of three regions can end the quorum.

Trigger: eight origins in regions of 3, 3 and 2, with default settings. The three origins of one region are killed, and
the operator follows "A whole region is down".
Expected: five origins in two regions remain, so `declare-stopped` exits 0 and a publish is then confirmed.
Got: the first five names are the voters, and three of them were in that region. `declare-stopped` reports that no origin
has a quorum, and only `recover --accept-data-loss` makes the site publish again. `status` and `doctor` gave no warning.
With --lease, `read_group_lease` is 5 s, and the two other regions answer every request with 503.

--control kills the other region of three origins, which has two voters.
"""

import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL
from regressions.support.fleet_cluster import FleetCluster
from regressions.support.waiting import wait_until

REGION = "region-1" if IS_CONTROL else "region-0"


@pytest.mark.bug("H636")
@pytest.mark.bug("H636", "--lease")
def test_one_region_gets_majority_of_votes():
    has_lease = "--lease" in ARGUMENTS
    with FleetCluster(8, 1, 3, ["consensus.read_group_lease=5s"] if has_lease else []) as cluster:

        def count_voters(region):
            roles = cluster.get_roles()
            return sum(
                roles.get(origin["name"]) in ("leader", "voter") for origin in cluster.list_region_origins(region)
            )

        cluster.wait_for_read_groups()
        # A fix may move the votes after the bootstrap.
        wait_until(lambda: count_voters(REGION) <= 2, 10, 0.5)
        voter_count = count_voters(REGION)
        for origin in cluster.list_region_origins(REGION):
            cluster.kill_node(origin)
        if has_lease:
            time.sleep(8)
            status, _, _ = cluster.fetch_until_answered("/hello.txt", 15)
            assert status == 200, f"{REGION} had {voter_count} of 5 voters, and the other regions answer {status}"
        else:
            time.sleep(3)
            result = cluster.run_command("origins declare-stopped", REGION)
            assert result.returncode == 0, f"{REGION} had {voter_count} of 5 voters: {result.output}"
            cluster.publish_files({"package": b"new"})
