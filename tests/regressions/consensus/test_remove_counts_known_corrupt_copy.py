"""REP-7: `origins remove` counts a copy that its origin has already found corrupt and is repairing, and the file is lost.

Trigger: two origins with a slow link. A bit flips in origin-1's copy of an image; a request finds that, and the repair from origin-0
starts. `origins remove origin-0` runs during it, and origin-0 is stopped as the command instructs.
Expected: the command waits for the repair. Got: it exits 0 at once, and the only good copy is gone.

--control has origin-1 start without the copy; the command then waits.
"""

import os
import time
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.cluster import MIB, start_command
from regressions.support.consensus import ConsensusCluster
from regressions.support.disks import flip_bit, get_blob_path
from regressions.support.waiting import wait_until


@pytest.mark.bug("L5")
def test_remove_counts_known_corrupt_copy():
    with ConsensusCluster(2, 1) as cluster:
        content, (removed, remaining) = os.urandom(30 * MIB), cluster.origins
        proxies = cluster.route_through_proxies()
        cluster.restart_origins()
        cluster.publish_files({"image": content})
        cluster.attach_edge(cluster.edges[0], [remaining])
        for proxy in proxies.values():
            proxy.bytes_per_second = 200_000
        flip_bit(get_blob_path(remaining, content), 100)
        if IS_CONTROL:
            cluster.kill_node(remaining)
            get_blob_path(remaining, content).unlink()
            cluster.start_node(remaining)
            require_condition(cluster.find_leader(), "the cluster did not recover")
        log_line("GET /image:", cluster.fetch_path("/image", timeout=3)[0])
        time.sleep(2)
        log_line(
            cluster.get_metrics(remaining, "missing_blobs"),
            [line for line in Path(remaining["log"]).read_text().splitlines() if "corrupt" in line][:2],
        )
        require_condition(os.listdir(Path(remaining["data_directory"], "blobs/staging")), "no repair is running")
        removal = start_command(cluster, "origins remove", removed["name"])
        if not wait_until(lambda: removal.poll() is not None, 15):
            for proxy in proxies.values():
                proxy.bytes_per_second = None
        log_line(f"origins remove: exit {removal.wait()}: {removal.stdout.read().strip()}")
        if removal.returncode == 0:
            cluster.stop_node(removed)
        for proxy in proxies.values():
            proxy.bytes_per_second = None
        status, body, _ = cluster.fetch_until_answered("/image", 25)
    assert body == content, f"origins remove exited {removal.returncode}; GET /image gave status {status}"
