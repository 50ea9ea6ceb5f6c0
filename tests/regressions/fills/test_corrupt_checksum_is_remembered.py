"""CACHE-1, CACHE-3, ADM-7: one flipped bit in a cached segment's checksums makes every later copy of the segment count as corrupt.

Trigger: one bit of the first chunk checksum of a 2 MiB segment is flipped in its pack. The file is then downloaded 25 times,
and leaves the memory tier (8 MiB) in between.
Expected: one miss and one fill, after which the new copy on disk is used.
Got: 25 fills. The edge keeps the damaged trailer in memory, and discards each good copy when it first reads it.
--control flips a bit of the content instead.
"""

import asyncio
import time
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, Cluster, create_content
from regressions.support.http_client import fetch_paths
from regressions.support.traffic import UplinkMeter

DOWNLOAD_COUNT = 25


@pytest.mark.bug("B12")
def test_corrupt_checksum_is_remembered():
    content = create_content(1, 2 * MIB)
    files = {"/package.deb": content, "/hot.iso": create_content(2, 7 * MIB), "/scan.iso": create_content(3, 32 * MIB)}

    with Cluster(edge_settings=["cache.memory_size=8MiB"]) as cluster:
        edge = cluster.edges[0]

        def download_paths(*paths):
            outcomes = asyncio.run(fetch_paths(cluster, edge, files, paths, connection_count=1, depth=1))
            require_condition(outcomes == {"ok": len(paths)}, f"downloads gave {outcomes}")

        cluster.publish_files(files)
        download_paths("/hot.iso", "/hot.iso", "/package.deb", "/scan.iso")
        time.sleep(2)
        (pack,) = [path for path in Path(edge["data_directory"]).glob("cache/packs/*") if content in path.read_bytes()]
        data = pack.read_bytes()
        offset = data.index(content) + (0 if IS_CONTROL else len(content))
        with open(pack, "r+b") as file:
            file.seek(offset)
            file.write(bytes([data[offset] ^ 1]))
        meter = UplinkMeter(cluster.origins[0])
        start_bytes = meter.get_sent_bytes()
        for _ in range(DOWNLOAD_COUNT):
            download_paths("/package.deb", "/scan.iso")
            time.sleep(0.2)
        sent_length, discard_count = meter.get_sent_bytes() - start_bytes, cluster.sum_metrics(edge, "corrupt_segments")
    assert discard_count <= 2, (
        f"after one flipped bit, {DOWNLOAD_COUNT} downloads discarded the segment {discard_count:.0f} times, and the origin sent {sent_length / MIB:.1f} MiB"
    )
