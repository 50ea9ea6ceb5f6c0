"""AVL-1, ADM-2: a replaced origin process keeps the lowest uplink cap that any of its successors had.

Trigger: during a `passthrough` download, the operator restarts the origin with `admission.uplink_megabits_per_second` = 25
instead of 2500, corrects the value and restarts again. `drain_timeout` is 30 s instead of 1 h.
Expected, as in release 0.3.0: the download finishes at the client's speed.
Got: it stays at 1.5 MB/s on an idle uplink of 2,500 Mbit/s, and `drain_timeout` cuts it.
--control restarts twice with the same cap.
"""

import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, Cluster, create_content
from regressions.support.http_client import start_passthrough_download

SETTINGS = ["admission.uplink_megabits_per_second=2500", "drain_timeout=30s"]


@pytest.mark.bug("H83")
def test_restored_cap_keeps_downloads_slow():
    CONTENT = create_content(1, MIB) * 120

    with Cluster(origin_settings=SETTINGS) as cluster:
        origin = cluster.origins[0]
        cluster.publish_files({"image": CONTENT})
        download = start_passthrough_download(cluster, "/image", CONTENT)
        for cap in (2500 if IS_CONTROL else 25, 2500):
            cluster.edit_config(origin, r"uplink_megabits_per_second = \d+", f"uplink_megabits_per_second = {cap}")
            result = cluster.restart_node(origin)
            require_condition(result.returncode == 0, result.output)
            time.sleep(1.5)
        start_time, start_offset = time.monotonic(), download.offset
        outcome = download.finish_download()
        rate = (download.offset - start_offset) / (time.monotonic() - start_time)
    assert outcome == "ok", f"with the cap at 2,500 Mbit/s, the download ran at {rate / 1e6:.1f} MB/s: {outcome}"
