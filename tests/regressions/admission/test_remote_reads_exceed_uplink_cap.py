"""ADM-1: an origin exceeds its uplink cap with the segments that it sends to an origin without a copy.

Trigger: the caps are 20 Mbit/s, and one origin of three has a full blob disk. A client asks it for 10 bytes of each segment
of a file. Got: the other two sent it 2 MiB for each request, at any rate. `--control` leaves room on the disk.
"""

import time

import pytest

from regressions.support.blob_disks import make_origin_full
from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, create_content
from regressions.support.consensus import ConsensusCluster

CAP_MEGABITS = 20


@pytest.mark.bug("B120")
def test_remote_reads_exceed_uplink_cap():
    content = create_content("image", 60 * MIB)
    with ConsensusCluster(3, 1, origin_settings=(f"admission.uplink_megabits_per_second={CAP_MEGABITS}",)) as cluster:
        *peers, origin = cluster.origins
        if not IS_CONTROL:
            make_origin_full(cluster, origin)
        cluster.attach_edge(cluster.edges[0], [origin])
        cluster.publish_files({"image": content})
        started_at = time.monotonic()
        for offset in range(0, len(content), 2 * MIB):
            status, body, _ = cluster.fetch_path("/image", headers={"Range": f"bytes={offset}-{offset + 9}"})
            require_condition(status == 503 or body == content[offset : offset + 10], f"a range got status {status}")
        megabits = cluster.sum_metrics(origin, "origin_remote_read_bytes_total") * 8 / 1e6
        seconds = time.monotonic() - started_at
        assert megabits <= 30 * 8 * 256 * 1024 / 1e6, f"30 short ranges took {megabits:.0f} Mbit"
        assert megabits <= len(peers) * CAP_MEGABITS * (seconds + 1), f"{megabits:.0f} Mbit in {seconds:.1f} s"
