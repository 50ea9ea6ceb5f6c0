"""PUB-15, SEC-9 (known bug K18): an edge keeps taken-down content on an origin without a time limit.

Trigger: a client with this cluster's edge credential sends `POST /edge/leases` for a file, before and after its takedown. The
origin's clocks then advance by 165 s between renewals (libfaketime), 90 minutes in all.
Expected: renewals end 1 h, plus the file at 4 kB/s, after the takedown, and the content is deleted 3 minutes later.
Got: the set of published blobs is rebuilt only after a generation expires, so each renewal is a new grant.

--control stops renewing at the takedown. All settings are defaults. libfaketime can deadlock on its own mutex, which ends the
script with a TimeoutError and no verdict.
"""

import glob
import time

import blake3
import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import Cluster, create_content, start_wrapped_node
from regressions.support.disks import get_blob_path
from regressions.support.mock_edge import send_edge_request


def renew_lease(origin, edge, content):
    status, _ = send_edge_request(
        origin, edge, "POST", "/edge/leases", b"\x01" + blake3.blake3(content).digest() + bytes([len(content)])
    )
    require_condition(status < 500, f"the renewal got status {status}")


@pytest.mark.manual
def test_edge_renews_taken_down_lease_without_limit():
    with Cluster() as cluster:
        origin, edge, content = cluster.origins[0], cluster.edges[0], create_content("leaked", 100)
        cluster.publish_files({"leaked.txt": content})
        clock_path = cluster.directory / "clock"
        clock_path.write_text("+0")
        cluster.kill_node(edge)
        cluster.kill_node(origin)
        library = glob.glob("/usr/lib*/faketime/libfaketimeMT.so.1") or glob.glob(
            "/usr/lib/*/faketime/libfaketimeMT.so.1"
        )
        start_wrapped_node(
            cluster,
            origin,
            [
                "env",
                f"LD_PRELOAD={library[0]}",
                f"FAKETIME_TIMESTAMP_FILE={clock_path}",
                "FAKETIME_NO_CACHE=1",
                "FAKETIME_DONT_FAKE_MONOTONIC=0",
            ],
        )
        cluster.wait_until_ready(origin)
        renew_lease(origin, edge, content)
        require_condition(cluster.run_command("takedown", "/leaked.txt").returncode == 0, "the takedown succeeds")
        for minutes in (2.75 * step for step in range(1, 34)):
            IS_CONTROL or renew_lease(origin, edge, content)
            clock_path.with_suffix(".new").write_text(f"+{int(60 * minutes)}")
            clock_path.with_suffix(".new").rename(clock_path)
            time.sleep(0.7)
            if not get_blob_path(origin, content).exists():
                print(f"the content was deleted {minutes} minutes after the takedown")
                return
        pytest.fail(f"the content is on the origin {minutes} minutes after the takedown")
