"""AVL-2, PUB-14, PUB-15: the other origins keep a file while one that lacks it serves it from their copies.

Trigger: no retention. A download of 60 MiB is paused at an origin whose blob disk is full, and its file is replaced.
`--takedown` takes the file down instead. Expected: the download ends whole, and the file is then deleted.
`--control` leaves the file published until the download has ended.
"""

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

SETTINGS = (
    "publishing.retained_generations=1",
    "publishing.minimum_retention=0s",
    "publishing.audit_interval=1s",
    "tagging.max_lookahead=4MiB",
    "tagging.max_outage_reserve=4MiB",
)


@pytest.mark.bug("H107")
@pytest.mark.bug("H107", "--takedown")
def test_peers_delete_served_file():
    content, unread_content = create_content("image", 60 * MIB), create_content("unread", MIB)
    with ConsensusCluster(3, 1, origin_settings=SETTINGS) as cluster:
        *peers, origin = cluster.origins

        def is_deleted(content):
            return not any(get_blob_path(peer, content).exists() for peer in peers)

        def withdraw_files():
            if "--takedown" in ARGUMENTS:
                run_checked(cluster, "takedown", "/image", "/unread")
            else:
                cluster.publish_files({"image": b"replaced", "unread": b"replaced"})
            require_condition(wait_until(lambda: is_deleted(unread_content), 60), "the unread file is not deleted")

        make_origin_full(cluster, origin)
        cluster.attach_edge(cluster.edges[0], [origin])
        cluster.publish_files({"image": content, "unread": unread_content})
        connection = open_connection(cluster)
        connection.request("GET", "/image")
        response = connection.getresponse()
        assert response.status == 200
        time.sleep(1)
        if not IS_CONTROL:
            withdraw_files()
            time.sleep(2)
        assert response.read() == content
        connection.close()
        if IS_CONTROL:
            withdraw_files()
        assert wait_until(lambda: is_deleted(content), 60), "the file stays after its download"
