"""BKT-5: `status` stays right when the leader has lent its work to another origin."""

import json
import re
import time
from pathlib import Path

import pytest

from regressions.support.bucket import DeployedBucketCluster, S3Server
from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.clocks import AdjustableClock
from regressions.support.cluster import MIB, create_content
from regressions.support.commands import run_checked
from regressions.support.waiting import wait_until

TIMEOUT = 60
SECRET = create_content("secret", MIB)
OBSERVATION_SECONDS = 40


def is_takedown_overdue(cluster):
    problems = json.loads(cluster.run_command("status", "--json").stdout)["problems"]
    return any(problem["kind"] == "takedown_overdue" for problem in problems)


@pytest.mark.bug("B893")
def test_overdue_takedown_stays_reported():
    """Each origin that took the work counted the 15 s anew, so `status` reported the takedown late, and then not always."""
    with S3Server() as server, DeployedBucketCluster(server, 1 if IS_CONTROL else 3) as cluster:
        cluster.publish_files({"secret": SECRET})
        cluster.proxy.faults["DELETE"] = "forbid"
        run_checked(cluster, "takedown", "/secret")
        started_at = time.monotonic()
        assert wait_until(lambda: is_takedown_overdue(cluster), TIMEOUT, 0.5)
        log_line(f"reported after {time.monotonic() - started_at:.1f} s")
        assert not wait_until(lambda: not is_takedown_overdue(cluster), OBSERVATION_SECONDS, 0.5), cluster.run_command(
            "status"
        ).output
        cluster.proxy.faults.clear()
        assert wait_until(lambda: not server.find_keys(SECRET) and not is_takedown_overdue(cluster), TIMEOUT, 0.5)


@pytest.mark.bug("B897")
def test_forgotten_bucket_ends_the_delegates_failure():
    """The leader stopped asking its delegate once no object was left, and showed the last report for good."""
    settings = ["publishing.audit_interval=1s"]
    with S3Server() as server, DeployedBucketCluster(server, 3, origin_settings=settings) as cluster:
        leader = cluster.find_leader()
        # The followers tick 50 ms after the leader, so its last request precedes the end of the delegate's failure.
        AdjustableClock(
            cluster, [origin for origin in cluster.origins if origin is not leader], lead_nanoseconds=95 * 10**7
        )
        require_condition(cluster.find_leader() is leader, "the leader has changed")

        def has_failing_delegate():
            names = re.findall(r"(\S+) now maintains", Path(leader["log"]).read_text())
            return names and names[-1] != "leader" and cluster.get_store_report().get("collection_error")

        run_checked(cluster, "store move local")
        cluster.proxy.faults["*"] = "no-bucket"
        require_condition(wait_until(has_failing_delegate, 2 * TIMEOUT, 0.3), "no delegate fails")
        if IS_CONTROL:
            cluster.proxy.faults.clear()
        run_checked(cluster, "store resume-collection")
        is_clear = wait_until(lambda: "(!)" not in run_checked(cluster, "store status").output, 20, 0.5)
        assert is_clear, cluster.run_command("store status").output
