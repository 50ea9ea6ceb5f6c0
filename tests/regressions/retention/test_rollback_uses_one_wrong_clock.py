"""PUB-13, PUB-18: one clock that is ahead makes `rollback` drop expiry times that have not passed.

Trigger: a path expires in 3 days. The rollback to that generation uses the one origin of three whose clock is 4 days ahead.
Expected, and release 0.3.0: the path returns with its expiry time. Got: it returns without one, and stays public.
--publisher gives the wrong clock to the command instead. --control leaves the clocks alone. Needs cc.
"""

import json
import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.clocks import AdjustableClock
from regressions.support.commands import get_generation, run_checked
from regressions.support.consensus import ConsensusCluster

IS_PUBLISHER_AHEAD = "--publisher" in ARGUMENTS


@pytest.mark.bug("B38")
@pytest.mark.bug("B38", "--publisher")
def test_rollback_uses_one_wrong_clock():
    with ConsensusCluster(3, 1) as cluster:

        def get_expiry_times():
            entries = map(json.loads, run_checked(cluster, "ls", "/a", "--json").stdout.splitlines())
            return {entry["path"]: entry.get("expires_at") for entry in entries}

        clock = AdjustableClock(cluster, [] if IS_PUBLISHER_AHEAD else cluster.origins[:1])
        cluster.publish_files({"kept": b"1", "omitted": b"2", "reference": b"3"}, "--prefix", "/a")
        cluster.publish_files({"kept": b"1"}, "--prefix", "/a", "--delete-after", "3days")
        generation, start_time, initial_times = get_generation(cluster), time.monotonic(), get_expiry_times()
        initial_time = initial_times["/a/omitted"]
        require_condition(initial_time, "the omitted path has no expiry time")
        require_condition(initial_time == initial_times["/a/reference"], f"the expiry times differ: {initial_times}")
        run_checked(cluster, "remove", "/a/omitted")
        clock.set_offset(0 if IS_CONTROL else 4 * 86_400)
        cluster.admin_config = cluster.create_admin_config(cluster.origins[:1])
        if IS_PUBLISHER_AHEAD:
            cluster.environment = clock.environment
        run_checked(cluster, "rollback", generation, "--prefix", "/a")
        final_times, test_duration = get_expiry_times(), time.monotonic() - start_time
    # Each `ls` converts deadlines with its own clock reading, so only times of one listing compare exactly.
    actual_time, expected_time = final_times["/a/omitted"], final_times["/a/reference"]
    assert actual_time == expected_time, f"the expiry time {expected_time} was restored as {actual_time}"
    # The estimate moves by at most the time that the counter loses, plus 1 s of rounding in each listing.
    assert actual_time and abs(actual_time - initial_time) < test_duration + 2, (
        f"the estimated expiry time moved from {initial_time} to {actual_time} in {test_duration:.1f} s"
    )
