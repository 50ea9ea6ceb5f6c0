"""AVL-1, AVL-2, PUB-14: the other origins delete a file that an origin without a copy is serving.

Trigger: a download of 60 MiB is paused at an origin whose blob disk is full, and its file is taken down.
The origin then restarts in place. With `--early` it does not, and each of 8 files is taken down as
soon as its response has started. Got: the download was cut. `--control` leaves out the restart, and delays the takedown.
"""

import http.client
import time

import pytest

from regressions.support.blob_disks import make_origin_full
from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import MIB, create_content
from regressions.support.commands import run_checked
from regressions.support.consensus import ConsensusCluster
from regressions.support.disks import get_blob_path
from regressions.support.http_client import open_connection
from regressions.support.waiting import wait_until

SETTINGS = ("tagging.max_lookahead=4MiB", "tagging.max_outage_reserve=4MiB")
# An origin's last announcement of the blobs that it serves is valid for 15 s.
HOLD_SECONDS = 15


def read_body(response):
    try:
        return response.read()
    except (OSError, http.client.HTTPException) as error:
        pytest.fail(f"the download was cut: {error!r}")


@pytest.mark.bug("H173")
@pytest.mark.bug("H173", "--early")
def test_peers_miss_hold():
    is_early = "--early" in ARGUMENTS
    files = {
        f"/{index}": create_content(index, (30 if is_early else 60) * MIB) for index in range(8 if is_early else 1)
    }
    with ConsensusCluster(3, 1, origin_settings=SETTINGS) as cluster:
        *peers, origin = cluster.origins
        make_origin_full(cluster, origin)
        cluster.attach_edge(cluster.edges[0], [origin])
        cluster.publish_files(files)
        responses = {}

        def count_copies():
            return sum(get_blob_path(peer, content).exists() for peer in peers for content in files.values())

        for path in files:
            connection = open_connection(cluster)
            connection.request("GET", path, headers={"Connection": "close"})
            responses[path] = connection.getresponse()
            require_condition(responses[path].status == 200, f"{path} got status {responses[path].status}")
            time.sleep(0 if is_early and not IS_CONTROL else 1)
            run_checked(cluster, "takedown", path)
        time.sleep(2)
        if not is_early and not IS_CONTROL:
            result = cluster.restart_node(origin)
            require_condition(result.returncode == 0, result.output)
            wait_until(lambda: count_copies() == 0, HOLD_SECONDS + 3)
        for path, response in responses.items():
            assert read_body(response) == files[path], path
        assert wait_until(lambda: count_copies() == 0, 60), "a file stays after its download"
