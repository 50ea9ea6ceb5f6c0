"""CRED-2 (H93, H123): edges follow a revocation within 1 s, and a revoked edge ends its downloads.

Only an open poll tells an edge of its own revocation. A poll without news ends after 8 s, and the next one arrives a round
trip later. Trigger: an edge that is 300 ms from its origin is revoked in that interval, with no fault and no other revocation
in the last 8 s. Expected: its download is cut within 15 s, so that the client resumes elsewhere. Got: it stalls.
`--control` revokes the edge 2 s later.
"""

import time

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import MIB, Cluster, create_content, reserve_base_port
from regressions.support.commands import run_checked
from regressions.support.http_client import SlowDownload
from regressions.support.tcp_proxies import delay_origin_links

POLL_SECONDS, ROUND_TRIP_SECONDS = 8, 0.3


@pytest.mark.bug("H125")
def test_revocation_between_polls_stalls_download():
    CONTENT = create_content(1, 80 * MIB)

    with Cluster(origin_count=3) as cluster:
        (edge,) = cluster.edges
        cluster.publish_files({"image": CONTENT})
        delay_origin_links(cluster, [edge], reserve_base_port(), ROUND_TRIP_SECONDS / 2)
        download = SlowDownload(cluster, edge, "/image", CONTENT)
        time.sleep(2)
        # This ends the open polls, so the next ones start at a known time.
        run_checked(cluster, "revoke", "retired-edge", "--role=edge", "--force")
        time.sleep(POLL_SECONDS + 1.3 * ROUND_TRIP_SECONDS + (2 if IS_CONTROL else 0))
        run_checked(cluster, "revoke", edge["name"])
        download.bytes_per_second = 0
        download.thread.join(15)
        outcome = download.outcome or f"stalled at {download.offset}"
    assert not outcome.startswith(("stalled", "ok", "WRONG")), f"15 s after the revocation, the download is {outcome}"
