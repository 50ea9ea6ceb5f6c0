"""PUB-15, SEC-9: an edge keeps taken-down content on an origin without a time limit.

Trigger: a client with this cluster's edge credential sends `POST /edge/leases` for a file, before and after its takedown. The
origin's clocks then advance by 8 s between renewals, 90 minutes in all.
Expected: renewals end 1 h, plus the file at 4 kB/s, after the takedown, and the content is then deleted.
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

# A lease on taken-down content ends 15 s after its last renewal.
STEP_SECONDS = 8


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
    path = get_blob_path(origin, content)
    for seconds in range(STEP_SECONDS, 90 * 60, STEP_SECONDS):
        if not IS_CONTROL:
            renew_lease(origin, edge, content)
        clock.set_offset(seconds)
        if not path.exists():
            require_condition(IS_CONTROL or seconds > 50 * 60, f"the renewals kept the content for only {seconds} s")
            return

    def is_deleted_despite_renewal():
        """Without further renewals, the lease would end as idle."""
        if not IS_CONTROL:
            renew_lease(origin, edge, content)
        return not path.exists()

    # The origin's timers notice the last step when it next wakes up.
    assert wait_until(is_deleted_despite_renewal, 5, 0.2), "the content is on the origin 90 minutes after the takedown"
