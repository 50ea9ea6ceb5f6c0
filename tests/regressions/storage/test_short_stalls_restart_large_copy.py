"""PUB-20, AVL-7: where links between origins stall for a second now and then, a large file is never copied.

One stall excludes that peer for the rest of the pull. Once every peer has had one, the origin discards all segments
that it has verified, and starts again.
"""

import itertools
import time
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.cluster import MIB, create_content
from regressions.support.consensus import ConsensusCluster, set_link

FILE_SIZE = 80 * MIB
CONNECTION_BYTES_PER_SECOND = 1_000_000
# Only one link stalls at a time. A copy takes 10 s, and each link stalls every 9 s.
STALL_DURATION, STALL_INTERVAL, TIMEOUT = 1.2, 3, 60
SETTINGS = ["concentrate_load=true", "admission.uplink_megabits_per_second=2500"]


def has_image(origin):
    paths = Path(origin["data_directory"], "blobs").glob("[0-9a-f][0-9a-f]/*")
    return any(path.stat().st_size >= FILE_SIZE for path in paths)


@pytest.mark.bug("H700", xfail=True)
def test_short_stalls_restart_large_copy():
    with ConsensusCluster(origin_count=3, origin_settings=SETTINGS) as cluster:
        cluster.publish_files({"image.iso": create_content("image", FILE_SIZE)})
        proxies, origin = cluster.route_through_proxies(), cluster.origins[-1]
        for proxy in proxies.values():
            proxy.bytes_per_second = CONNECTION_BYTES_PER_SECOND
        cluster.restart_origins(erased_origin=origin)
        require_condition(not has_image(origin), "the copy ended before the first stall")
        start_time, links = time.monotonic(), itertools.cycle(itertools.combinations(cluster.origins, 2))
        while not has_image(origin) and time.monotonic() < start_time + TIMEOUT:
            link = next(links)
            set_link(proxies, *link, is_up=IS_CONTROL)
            time.sleep(STALL_DURATION)
            set_link(proxies, *link, is_up=True)
            time.sleep(STALL_INTERVAL - STALL_DURATION)
        sent_size = sum(cluster.sum_metrics(peer, "replication_bytes") for peer in cluster.origins)
        summary = f"after {time.monotonic() - start_time:.0f} s, origins have sent {sent_size / FILE_SIZE:.1f} copies"
        log_line(summary)
        assert has_image(origin), f"{origin['name']} lacks the file {summary}"
