"""CACHE-3, P5: after a restore from before a takedown, edges never cache that file, although the site serves it.

Trigger: `backup`; a mistaken `takedown` of an image; `restore`; 20 downloads of the image.
Expected: it leaves the origin once. Got: the edge still lists it as taken down, and fills it for each download.

--control has no takedown.
"""

import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, create_content
from regressions.support.commands import run_checked
from regressions.support.consensus import ConsensusCluster


@pytest.mark.bug("B12")
def test_restored_file_is_never_cached():
    with ConsensusCluster() as cluster:
        origin, content = cluster.origins[0], create_content(1, 40 * MIB)
        cluster.publish_files({"image.iso": content})
        run_checked(cluster, "backup", cluster.directory / "backup")
        if not IS_CONTROL:
            run_checked(cluster, "takedown", "/image.iso")
        time.sleep(7)
        cluster.kill_node(origin)
        cluster.erase_disk(origin)
        run_checked(cluster, "restore", "--replace-site", cluster.directory / "backup", config=origin["config"])
        cluster.restart_origins()
        time.sleep(15)
        for _ in range(20):
            require_condition(cluster.fetch_until_answered("/image.iso", 10)[1] == content, "the image is not served")
            time.sleep(1)
        copy_count = cluster.sum_metrics(origin, 'origin_sent_bytes_total.*"fill"') / len(content)
        disk_size = cluster.sum_metrics(cluster.edges[0], "cache_disk_used")
    assert copy_count < 1.5, (
        f"20 downloads took {copy_count:.1f} copies from the origin; the edge's disk tier has {disk_size:.0f} bytes"
    )
