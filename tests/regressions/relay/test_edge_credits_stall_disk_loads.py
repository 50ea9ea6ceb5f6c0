"""ADM-2, ADM-3, SEC-10: valid credits from one edge stall, for all edges, every response that needs an origin's disk.

Trigger: a mock edge requests many ranges on 150 connections. Two credits in quick succession make their tag reserves large, so
each starts loading chunks; a third, 30 ms later, shrinks the reserves again. The loaded chunks then wait for credit, and keep all
64 read permits of the worker. The origin has one worker (--workers N --links N for more); its
small `tagging.memory_cache_size` stands for a corpus that exceeds the cache.
Expected: a client of another, unchanged edge gets its packages, or 503. Got: no complete response in 30 s, while /ready is 200.

--control sends the third credit once the loads have ended.
"""

import collections
import random
import tempfile
import time

import pytest

from regressions.support.case import IS_CONTROL, get_option, log_line
from regressions.support.cluster import KIB, create_content
from regressions.support.consensus import ConsensusCluster
from regressions.support.http_client import fetch_responses
from regressions.support.mock_edge import MockLink

CHUNK_SIZE, CHUNK_COUNT, DRAINED_LENGTH = 256 * KIB, 1000, 400_000


@pytest.mark.bug("X11")
def test_edge_credits_stall_disk_loads():
    tempfile.tempdir = "/dev/shm"  # The stall appears with blobs on tmpfs, and not with blobs in ext4's page cache.

    with ConsensusCluster(
        1,
        2,
        origin_settings=[f"workers={get_option('--workers', 1)}", "tagging.memory_cache_size=16MiB"],
        region_count=2,
    ) as cluster:
        origin, packages = (
            cluster.origins[0],
            {f"/{index}.deb": create_content(index, 1500 * KIB) for index in range(20)},
        )
        cluster.publish_files({**packages, "image.iso": bytes(CHUNK_SIZE * CHUNK_COUNT)})
        links = []
        for _ in range(get_option("--links", 1)):
            links.append(link := MockLink(cluster, origin, cluster.edges[1]))
            link.open_connections(150)
            link.advance_handshakes()
            for connection_id in link.sessions:
                ranges = ",".join(
                    f"{index * CHUNK_SIZE}-{(index + 1) * CHUNK_SIZE - 1}"
                    for index in random.sample(range(0, CHUNK_COUNT, 2), 100)
                )
                link.send_request(
                    connection_id, f"GET /image.iso HTTP/1.1\r\nHost: localhost\r\nRange: bytes={ranges}\r\n\r\n"
                )
            link.receive_frames(1)
            for extra_length, delay in (
                (0, 0.7),
                (1, 0.002),
                (300, 3 if IS_CONTROL else 0.03),
                (301, 0.03),
                (302, 0.03),
                (303, 0),
            ):
                link.send_credits(DRAINED_LENGTH + extra_length)
                time.sleep(delay)
            link.receive_frames(1)
            log_line(f"{len(link.closed_ids)} of {len(link.sessions)} connections of the mock edge are closed")
        start_time = time.monotonic()
        statuses = collections.Counter(status for status, _ in fetch_responses(cluster, packages))
        duration, is_ready = time.monotonic() - start_time, cluster.is_ready(origin)
        for link in links:
            link.socket.close()
        log_line(
            "after the mock edge has closed its link:",
            dict(collections.Counter(status for status, _ in fetch_responses(cluster, packages))),
        )
    assert statuses.keys() <= {200, 503}, (
        f"20 packages through another edge gave {dict(statuses)} in {duration:.1f} s; /ready: {is_ready}"
    )
