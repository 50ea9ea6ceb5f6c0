"""REP-7, PUB-1 (known bug K3): an unread damaged copy counts toward the majority, so a confirmed file is lost.

Trigger: a file is on all of three origins. origin-1 restarts with its copy truncated to 0 bytes. The site then shrinks to that one
origin with `origins remove`, and the removed origins are stopped.
Expected: `origins remove` "waits until the voters have its files".
Got: both commands exit 0 at once, because a store's listing has only names. The file answers 503.

--control omits the truncation. All settings are defaults.
"""

import os
import time

import pytest

from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.cluster import MIB, Cluster, create_content
from regressions.support.disks import get_blob_path
from regressions.support.http_client import fetch_responses
from regressions.support.waiting import measure_wait_time


@pytest.mark.bug("L5")
def test_origins_remove_loses_last_good_copy():
    with Cluster(origin_count=3) as cluster:
        origins, content = cluster.origins, create_content("file", 3 * MIB)
        cluster.publish_files({"file.bin": content})
        blob_path = get_blob_path(origins[1], content)
        require_condition(measure_wait_time(blob_path.exists, 20, interval=0.02) is not None, "origin-1 has the file")
        cluster.kill_node(origins[1])
        IS_CONTROL or os.truncate(blob_path, 0)
        cluster.start_node(origins[1])
        cluster.wait_until_ready(origins[1])
        for origin in (origins[0], origins[2]):
            result = cluster.run_command("origins remove", origin["name"])
            log_line(f"origins remove {origin['name']}: exit {result.returncode} after {result.duration} s")
            result.returncode == 0 and cluster.kill_node(origin)
        time.sleep(3)
        fetch_responses(cluster, ["/file.bin"])
        status, body = fetch_responses(cluster, ["/file.bin"])[0]
        assert body == content, f"the confirmed file answers {status}"
