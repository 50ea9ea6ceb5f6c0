"""REP-3: one voter of three returns with one flipped bit on its disk, and cannot start.

Trigger: one bit flips in the ext4 inode of a pack while the origin is stopped. ext4 and XFS report damaged metadata as EBADMSG or
EUCLEAN, not as EIO.
Expected: the origin treats the pack as unreadable, rejoins by itself, and fetches its blobs from the others.
Got: it exits at each start with "key `data_directory`: Bad message (os error 74)", which does not name the file.

--control flips a bit in the pack's table instead. Needs root and debugfs. All settings are defaults.
"""

import time
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import MIB, Cluster, create_content
from regressions.support.disks import flip_bit, use_loop_disks


@pytest.mark.bug("H16")
def test_corrupt_inode_stops_origin():
    with Cluster(origin_count=3) as cluster, use_loop_disks(cluster, cluster.origins[2:], 320 * MIB) as (disk,):
        origin = cluster.origins[2]
        cluster.publish_files({f"/{index}": create_content(index, 5000) for index in range(100)})
        time.sleep(2)
        pack_path = next((disk.path / "blobs/packs").iterdir())
        cluster.kill_node(origin)
        flip_bit(pack_path, 100) if IS_CONTROL else disk.corrupt_inode(pack_path)
        process = cluster.start_node(origin)
        try:
            cluster.wait_until_ready(origin, timeout=20)
        except AssertionError:
            pytest.fail(
                f"the origin has exit code {process.poll()}: {Path(origin['log']).read_text().splitlines()[-1]}"
            )
        print("the origin has rejoined")
