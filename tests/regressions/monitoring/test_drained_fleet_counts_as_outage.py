"""OPS-4, OPS-5: `status` says that clients cannot download, and `doctor` fails, while drained edges serve every client.

Trigger: `splitkey edges drain` of the last undrained edge. The manual says that DNS then keeps naming the drained edges,
and that they still serve.
Expected: the verdict is not `outage`, and `doctor` counts the edge as reachable.
Got: "Clients cannot download", "no edge is up" and "Start an edge"; `doctor` reports "0 of 1 reachable".
--control drains nothing.
"""

import time

import pytest

from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.commands import get_cluster_status, run_checked
from regressions.support.http_client import fetch_path
from regressions.support.waiting import wait_until


@pytest.mark.bug("B627", xfail=True)
def test_drained_fleet_counts_as_outage(cluster):
    require_condition(wait_until(lambda: get_cluster_status(cluster)["edges"], 20), "no origin lists the edge")
    if not IS_CONTROL:
        run_checked(cluster, "edges drain", cluster.edges[0]["name"])
    time.sleep(4)
    status = get_cluster_status(cluster)
    require_condition(fetch_path(cluster, "/hello.txt")[0] == 200, "the edge does not serve")
    doctor_output = cluster.run_command("doctor", "--resolver", "127.0.0.1:9").output
    log_line([line for line in doctor_output.splitlines() if "edge" in line])
    messages = [problem["message"] for problem in status["problems"]]
    assert status["severity"] != "outage", f"clients can download, but status reports an outage: {messages}"
    assert "0 of 1 reachable" not in doctor_output
