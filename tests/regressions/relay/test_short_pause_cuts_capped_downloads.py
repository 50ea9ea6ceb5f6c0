"""AVL-4: a pause of one origin cuts rate-capped downloads that are far older than 3 s.

Trigger: a rule caps a client at 1 MB/s, and the client has 16 downloads, which take turns. After 10 s their origin
pauses for 3 s.
Expected: "Tied downloads older than 3 s" wait for up to 5 minutes (docs/availability.md), so all continue.
Got: the edge closes those whose last paced records came over 2 s before the pause.
--control has four downloads, whose turns are under 2 s apart, and the same pause.
"""

import signal
import time

import pytest

from regressions.support.capped_site import set_rate_cap
from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, Cluster, create_content, find_serving_origin, signal_node
from regressions.support.http_client import SlowDownload


@pytest.mark.bug("H652")
def test_short_pause_cuts_capped_downloads():
    with Cluster(origin_count=3, origin_settings=("concentrate_load=true",)) as cluster:
        content = create_content(1, 40 * MIB)
        cluster.publish_files({"image.iso": content})
        set_rate_cap(cluster, "1 MB")
        count = 4 if IS_CONTROL else 16
        downloads = [SlowDownload(cluster, cluster.edges[0], "/image.iso", content, 0) for _ in range(count)]
        require_condition(all(download.status == 200 for download in downloads), "a download was refused")
        time.sleep(10)
        require_condition(all(download.outcome is None for download in downloads), "a download ended before the pause")

        origin = find_serving_origin(cluster)
        signal_node(cluster, origin, signal.SIGSTOP)
        time.sleep(3)
        signal_node(cluster, origin, signal.SIGCONT)
        time.sleep(3)
        outcomes = [download.outcome for download in downloads]
        assert outcomes == [None] * count
