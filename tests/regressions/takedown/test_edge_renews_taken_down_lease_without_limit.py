"""PUB-15, SEC-9: an edge keeps taken-down content on an origin without a time limit.

Trigger: a client with this cluster's edge credential sends `POST /edge/leases` for a file, before and after its takedown. The
origin's clocks then advance by 165 s between renewals, 90 minutes in all.
Expected: renewals end 1 h, plus the file at 4 kB/s, after the takedown, and the content is deleted 3 minutes later.
Got: the set of published blobs is rebuilt only after a generation expires, so each renewal is a new grant.

--control stops renewing at the takedown. All settings are defaults.
"""

import blake3
import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.clocks import AdjustableClock
from regressions.support.cluster import create_content
from regressions.support.disks import get_blob_path
from regressions.support.mock_edge import send_edge_request
from regressions.support.waiting import wait_until

STEP_SECONDS = 165


def renew_lease(origin, edge, content):
    status, _ = send_edge_request(
        origin, edge, "POST", "/edge/leases", b"\x01" + blake3.blake3(content).digest() + bytes([len(content)])
    )
    require_condition(status < 500, f"the renewal got status {status}")


@pytest.mark.bug("X16")
def test_edge_renews_taken_down_lease_without_limit(cluster):
    origin, edge, content = cluster.origins[0], cluster.edges[0], create_content("leaked", 100)
    cluster.publish_files({"leaked.txt": content})
    cluster.kill_node(edge)
    clock = AdjustableClock(cluster, [origin], shifts_monotonic=True)
    renew_lease(origin, edge, content)
    require_condition(cluster.run_command("takedown", "/leaked.txt").returncode == 0, "the takedown succeeds")
    for seconds in range(STEP_SECONDS, 34 * STEP_SECONDS, STEP_SECONDS):
        if not IS_CONTROL:
            renew_lease(origin, edge, content)
        clock.set_offset(seconds)
        # The origin's timers notice the step when it next wakes up.
        if wait_until(lambda: not get_blob_path(origin, content).exists(), 0.7):
            print(f"the content was deleted {seconds / 60} minutes after the takedown")
            return
    pytest.fail(f"the content is on the origin {seconds / 60} minutes after the takedown")
