"""PUB-15: taken-down content stays in an edge's pack if its segment ID is corrupt in the pack's table.

Trigger: an edge caches a file and stops. One bit of the segment ID in its slot flips, the edge starts, and the file is taken down.
Expected: the edge deletes the content within about 5 s. Got: it stays, because a slot has no checksum.
With --upgrade, release 0.3.0 writes the pack. --control flips no bit.
"""

import asyncio
import struct
from pathlib import Path

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import BINARY, Cluster, create_content, get_release_binary
from regressions.support.commands import run_checked, upgrade_stopped_site
from regressions.support.disks import flip_bit, is_on_disk, read_live_file
from regressions.support.http_client import fetch_paths
from regressions.support.waiting import measure_wait_time

TIMEOUT = 20


@pytest.mark.bug("X17")
@pytest.mark.bug("X17", "--upgrade")
def test_takedown_misses_corrupt_segment_id():
    # A slot is a segment ID, an offset and a length.
    SLOT, SLOT_COUNT = struct.Struct("<QII"), 1024
    content = create_content("key", 100_000)

    def list_used_slots(edge):
        """Returns the pack's path and the slot's offset for each record in the cache of `edge`."""
        return [
            (path, index * SLOT.size)
            for path in Path(edge["data_directory"]).glob("cache/packs/*")
            for index, slot in enumerate(SLOT.iter_unpack(read_live_file(path)[: SLOT_COUNT * SLOT.size]))
            if any(slot)
        ]

    with Cluster(binary=get_release_binary("SPLITKEY_0_3") if "--upgrade" in ARGUMENTS else BINARY) as cluster:
        (edge,), files = cluster.edges, {"/leaked.key": content}
        cluster.publish_files(files)
        outcomes = asyncio.run(fetch_paths(cluster, edge, files, files))
        require_condition(outcomes == {"ok": 1}, f"the download's outcome is {outcomes}")
        delay = measure_wait_time(lambda: is_on_disk(edge, content) and list_used_slots(edge), TIMEOUT, interval=0.1)
        require_condition(delay is not None, f"the file is in no pack after {TIMEOUT} s")
        cluster.kill_node(edge)
        for path, offset in [] if IS_CONTROL else list_used_slots(edge):
            flip_bit(path, offset)
        upgrade_stopped_site(cluster, BINARY)
        run_checked(cluster, "takedown", "/leaked.key")
        is_deleted = measure_wait_time(lambda: not is_on_disk(edge, content), TIMEOUT, interval=0.1) is not None
    assert is_deleted, f"the edge deleted the content within {TIMEOUT} s of its takedown: {is_deleted}"
