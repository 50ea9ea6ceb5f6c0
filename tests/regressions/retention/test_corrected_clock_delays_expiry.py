"""PUB-11, PUB-18: expiry follows the clocks of a majority, also after the leader's clock was corrected.

Trigger: one origin of three starts with a clock that is an hour behind, which is then stepped to the right time, as NTP does
after a boot. It becomes the leader. All three clocks are right during a publish with `--delete-after 3s`.
With --ahead, its clock starts an hour ahead instead, and the script checks the time that `history` gives for its commits.
--control starts it with the right time. Release 0.3.0 passes. Needs cc.
"""

import json
import sys
import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.clocks import AdjustableClock
from regressions.support.consensus import ConsensusCluster
from regressions.support.waiting import wait_until

# The credentials are only seconds old, so the right time is this far ahead of the machine's.
RIGHT_OFFSET = 3600
IS_AHEAD = "--ahead" in ARGUMENTS
INITIAL_ERROR = 0 if IS_CONTROL else 3600 if IS_AHEAD else -3600


@pytest.mark.bug("B25")
@pytest.mark.bug("B25", "--ahead")
def test_corrected_clock_delays_expiry():
    with ConsensusCluster(3, 1) as cluster:
        right_clock, origin = AdjustableClock(cluster, []), cluster.origins[0]
        right_clock.set_offset(RIGHT_OFFSET)
        offset_path = cluster.directory / "corrected-clock-offset"
        offset_path.write_bytes((RIGHT_OFFSET + INITIAL_ERROR).to_bytes(8, sys.byteorder))
        for node in cluster.origins:
            cluster.environment = {**right_clock.environment}
            if node is origin:
                cluster.environment["CLOCK_OFFSET_FILE"] = str(offset_path)
            cluster.kill_node(node)
            cluster.start_node(node)
            cluster.wait_until_ready(node)
        with open(offset_path, "r+b") as file:
            file.write(RIGHT_OFFSET.to_bytes(8, sys.byteorder))
        cluster.elect_leader(origin)
        require_condition(cluster.find_leader() is origin, f"{origin['name']} leads")

        cluster.admin_config = cluster.create_admin_config([origin])
        cluster.publish_files({"kept": b"1", "omitted": b"2"}, "--prefix", "/a")
        cluster.publish_files({"kept": b"1"}, "--prefix", "/a", "--delete-after", "3s")
        if IS_AHEAD:
            published_at = json.loads(cluster.run_command("history", "--json").stdout)["generations"][-1][
                "published_at"
            ]
            error = published_at - time.time() - RIGHT_OFFSET
            assert abs(error) < 30, f"`history` dates the commit {error:.0f} s after the time of all three clocks"
            return
        is_removed = wait_until(lambda: cluster.fetch_path("/a/omitted")[0] == 404, 30, 0.5)
        assert is_removed, f"a path kept for 3 s is {'removed' if is_removed else 'still served after 30 s'}"
