"""OPS-4, CRED-1: with a publisher's credential, `status` reports no problem of the bucket.

Trigger: the bucket refuses every request, so publishes fail. The publishing job runs `splitkey status`, which its role may.
Expected: the problem `bucket_failing`, as an administrator gets it, or a note that the bucket's state is unknown.
Got: severity `ok` and no problem. The origins refuse the request for the bucket's report with 403, and that is ignored.
--control runs `status` as the administrator.
"""

import json

import pytest

from regressions.support.bucket import BucketCluster, S3Server
from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.commands import enroll_publisher, get_cluster_status
from regressions.support.waiting import wait_until


@pytest.mark.bug("B628", xfail=True)
def test_publisher_status_hides_bucket_failure():
    with S3Server() as server, BucketCluster(server, origin_count=1) as cluster:
        publisher_config = enroll_publisher(cluster, "job", "/")
        cluster.proxy.faults = {"*": "forbid"}

        def list_problem_kinds(status):
            return [problem["kind"] for problem in status["problems"]]

        require_condition(
            wait_until(lambda: "bucket_failing" in list_problem_kinds(get_cluster_status(cluster)), 90, 0.5),
            "the administrator's status does not report the bucket",
        )
        result = cluster.run_command("status", "--json", config=None if IS_CONTROL else publisher_config)
        status, admin_status = json.loads(result.stdout), get_cluster_status(cluster)
        require_condition("bucket_failing" in list_problem_kinds(admin_status), "the bucket has recovered")
        log_line(f"the administrator gets {admin_status['severity']} {list_problem_kinds(admin_status)}")
        assert status["severity"] != "ok" or "bucket" in result.stderr, "status reports `ok`, without a problem"
