"""PUB-11, PUB-26, CRED-1: a publisher for one directory keeps the expired paths of every archive public.

The leader recognizes its own removals by their description alone, which any publisher may send. After 200 of those, it
waits for an hour from the latest, so one further commit an hour postpones all removals without end.
"""

import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.consensus import ConsensusCluster
from regressions.support.publisher_client import (
    PublisherConnection,
    create_publisher_context,
    encode_bytes,
    encode_integers,
)
from regressions.support.waiting import wait_until

DESCRIPTION = b"publish" if IS_CONTROL else b"remove paths whose --delete-after period has ended"
COMMIT_COUNT, DELAY, TIMEOUT = 200, 2, 20
OK, NONE, SOME, TRUE, PUT, DIRECTORY = b"\0", b"\0", b"\1", b"\1", b"\0", b"\2"


def commit_directory(connection, index):
    def call_route(name, body):
        status, reply = connection.call_route(name, body)
        require_condition(status == 200 and reply.startswith(OK), f"{name} returned {status} {reply!r}")
        return reply.removeprefix(OK)

    publication_id = call_route("generation", b"") + encode_integers(index + 1)
    prefix = SOME + encode_bytes(b"other")
    call_route("begin-scoped", publication_id + encode_integers(int(time.time())) + prefix + TRUE)
    change = PUT + encode_bytes(b"other/%d" % index) + DIRECTORY + NONE
    call_route("stage", publication_id + encode_integers(0, 1) + change)
    call_route("commit", publication_id + encode_integers(1) + encode_bytes(DESCRIPTION))


@pytest.mark.bug("X703")
def test_description_postpones_every_expiry():
    with ConsensusCluster(origin_settings=["concentrate_load=true"]) as cluster:
        cluster.publish_files({"index": b"1", "old.deb": b"old"}, "--prefix", "/debian")
        connection = PublisherConnection(cluster.origins[0], create_publisher_context(cluster, "/other"))
        for index in range(COMMIT_COUNT):
            commit_directory(connection, index)
        cluster.publish_files({"index": b"2"}, "--prefix", "/debian", "--delete-after", f"{DELAY}s")
        is_removed = wait_until(lambda: cluster.fetch_path("/debian/old.deb")[0] == 404, TIMEOUT, 0.5)
        assert is_removed, f"/debian/old.deb is still served {TIMEOUT} s after --delete-after {DELAY}s"
