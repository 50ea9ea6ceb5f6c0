"""P5, P9: a voter without room for one image downloads and discards it without end, at the full speed of the other origins' uplinks.

Trigger: one of three origins has a disk of 128 MiB; an image of 150 MiB is published. No client is connected.
Expected: it does not fetch what cannot fit, or retries rarely. Got: the others send it hundreds of copies' worth a minute. Only each
segment is checked against the free space, and `admission.uplink_megabits_per_second` (100 here) does not cover replication.

--control gives it 400 MiB. Needs root.
"""

import os
import time

import pytest

from regressions.support.case import IS_CONTROL, log_line
from regressions.support.cluster import MIB
from regressions.support.consensus import ConsensusCluster
from regressions.support.disks import use_loop_disks


@pytest.mark.bug("H17")
def test_full_voter_downloads_blob_in_loop():
    with (
        ConsensusCluster(3, 1, origin_settings=["admission.uplink_megabits_per_second=100"]) as cluster,
        use_loop_disks(cluster, cluster.origins[2:], (400 if IS_CONTROL else 128) * MIB),
    ):

        def get_sent_size():
            return sum(cluster.sum_metrics(origin, "origin_replication_bytes") for origin in cluster.origins)

        cluster.admin_config = cluster.create_admin_config(cluster.origins[:1])
        log_line(cluster.publish_files({"image.iso": os.urandom(150 * MIB)}).output)
        time.sleep(20)
        initial_size = get_sent_size()
        time.sleep(30)
        sent_size = get_sent_size() - initial_size
    assert sent_size < 150 * MIB, (
        f"from 20 to 50 s after the publish of 150 MiB, origins sent each other {sent_size / MIB:.0f} MiB ({sent_size * 8 / 30e6:.0f} Mbit/s)"
    )
