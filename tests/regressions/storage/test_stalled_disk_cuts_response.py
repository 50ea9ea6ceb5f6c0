"""PUB-14, ADM-2: an origin with a stalled disk answers 200 for a file that no origin has, and cuts the response.

Trigger: one read of the origin's disk hangs. A client requests a file whose takedown was lifted after its deletion.
Expected: 503. Got: 200 and a reset. --control delays no read.
"""

import contextlib
from pathlib import Path

import blake3
import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, create_content
from regressions.support.commands import run_checked
from regressions.support.consensus import ConsensusCluster
from regressions.support.disks import get_blob_path
from regressions.support.http_client import open_connection
from regressions.support.slow_origins import delay_reads, evict_from_page_cache, install_slow_disk
from regressions.support.waiting import wait_until

FILES = {name: create_content(name, MIB) for name in ("lifted", "other")}


def get_status(cluster, path):
    """Returns None for a connection that ends before the head."""
    with contextlib.closing(open_connection(cluster)) as connection, contextlib.suppress(OSError):
        connection.request("GET", path)
        return connection.getresponse().status
    return None


@pytest.mark.bug("H613", xfail=True)
def test_stalled_disk_cuts_response():
    with ConsensusCluster(3) as cluster:
        origin = cluster.origins[0]

        def count_copies(name):
            return sum(get_blob_path(node, FILES[name]).exists() for node in cluster.origins)

        install_slow_disk(cluster, origin, 64 * MIB)
        cluster.attach_edge(cluster.edges[0], [origin])
        cluster.publish_files(FILES)
        require_condition(wait_until(lambda: count_copies("other") == 3, 30), "an origin lacks /other")
        run_checked(cluster, "takedown", "/lifted")
        require_condition(wait_until(lambda: not count_copies("lifted"), 30), "/lifted is not deleted")
        run_checked(cluster, "takedown", "--lift", blake3.blake3(FILES["lifted"]).hexdigest())
        evict_from_page_cache(Path(origin["data_directory"], "blobs"))
        with contextlib.nullcontext() if IS_CONTROL else delay_reads(cluster, origin, 10**9):
            require_condition(cluster.fetch_path("/other", timeout=30)[0] == 200, "/other is not served")
            statuses = [get_status(cluster, "/lifted") for _ in range(4)]
    assert set(statuses) == {503}, statuses
