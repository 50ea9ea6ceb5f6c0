"""PUB-20, REP-12: a response that meets damage continues from another origin, and a full voter serves what it has.

Trigger: one bit of a served file flips on one origin of three, whose disk has no room for a second copy of that file.
Expected, as at 76bf661: requests through that origin still get the file, which two origins have intact.
Got: every later request through it gets 503, because the failed repair counts as a loss (H96's fix).
With `--all-origins`, the edge uses all three origins. `--control` leaves room on the disk.
"""

import collections
import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, log_line, require_condition
from regressions.support.cluster import MIB, create_content
from regressions.support.consensus import ConsensusCluster
from regressions.support.disks import flip_bit, get_blob_path, use_loop_disks
from regressions.support.http_client import fetch_responses
from regressions.support.waiting import wait_until


@pytest.mark.bug("H107")
def test_unrepaired_copy_is_refused():
    content = create_content("image", 20 * MIB)
    with ConsensusCluster(3, 1) as cluster, use_loop_disks(cluster, cluster.origins[:1], 128 * MIB) as [disk]:
        cluster.publish_files({"image": content})
        paths = [get_blob_path(origin, content) for origin in cluster.origins]
        require_condition(wait_until(lambda: all(path.exists() for path in paths), 30), "an origin lacks the blob")
        if "--all-origins" not in ARGUMENTS:
            cluster.attach_edge(cluster.edges[0], cluster.origins[:1])
        require_condition(cluster.fetch_until_answered("/image", 30)[1] == content, "/image is not served")
        # This empties the origin's memory cache.
        cluster.kill_node(cluster.origins[0])
        cluster.start_node(cluster.origins[0])
        cluster.wait_until_ready(cluster.origins[0])
        require_condition(cluster.fetch_until_answered("/hello.txt", 30)[0] == 200, "the site does not serve")
        time.sleep(3)
        for _ in range(40):
            require_condition(cluster.fetch_path("/image", headers={"Range": "bytes=0-999999"})[0] == 206, "not served")
        if not IS_CONTROL:
            disk.fill_disk(20 * MIB)
        flip_bit(paths[0], 15 * MIB)
        rounds = []
        for _ in range(3):
            responses = fetch_responses(cluster, ["/image"] * 12)
            rounds.append(dict(collections.Counter("ok" if body == content else status for status, body in responses)))
            time.sleep(2)
        log_line(cluster.get_metrics(cluster.origins[0], "missing_blobs"))
    assert all(set(outcomes) == {"ok"} for outcomes in rounds), f"outcomes of three rounds of requests: {rounds}"
