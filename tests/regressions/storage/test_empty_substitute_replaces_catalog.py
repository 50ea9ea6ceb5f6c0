"""PUB-1, REP-3: a confirmed publish survives one lost disk, if the other origins start with intact catalogs.

Trigger: two origins of three confirm a publish while the third is down. One of the two returns with an empty disk.
The other starts with a damaged inode of `catalog`, and logs "check the file system". The operator stops it, runs
`e2fsck`, which repairs the inode, and starts it again.
Expected, as at 76bf661: it starts with its catalog, and the site serves the publish.
Got: the empty `catalog.substitute` replaces the repaired catalog. The site has no quorum, and the recovery that
`status` advises loses the publish.
`--control` runs `e2fsck` before the first start. Needs root.
"""

import subprocess
import time

import pytest

from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.cluster import MIB
from regressions.support.consensus import ConsensusCluster
from regressions.support.disks import use_loop_disks


@pytest.mark.bug("L49")
def test_empty_substitute_replaces_catalog():
    with ConsensusCluster(3, 1) as cluster, use_loop_disks(cluster, cluster.origins[:1], 128 * MIB) as [disk]:
        damaged, stopped, healthy = cluster.origins
        cluster.publish_files({"file": b"old"})
        time.sleep(1)
        cluster.kill_node(healthy)
        cluster.publish_files({"file": b"new"})
        cluster.kill_node(stopped)
        cluster.kill_node(damaged)
        disk.corrupt_inode(disk.path / "catalog")
        cluster.erase_disk(stopped)
        cluster.start_node(stopped)
        cluster.start_node(healthy)
        if not IS_CONTROL:
            cluster.start_node(damaged)
            time.sleep(3)
            cluster.stop_node(damaged, 5)
        disk.unmount_disk()
        result = subprocess.run(["e2fsck", "-fy", disk.image], capture_output=True, text=True, check=False)
        disk.mount_disk()
        require_condition(any((disk.path / "catalog").iterdir()), f"e2fsck did not repair the catalog: {result.stdout}")
        cluster.start_node(damaged)
        status, body, _ = cluster.fetch_until_answered("/file", 25)
        if body != b"new":
            log_line(cluster.list_origins().get("problem"))
            log_line(cluster.run_command("recover", "--accept-data-loss").output)
            log_line("after the recovery:", cluster.fetch_until_answered("/file", 15)[:2])
        names = sorted(path.name for path in disk.path.glob("catalog*"))
    assert body == b"new", f"/file gets {status} {body[:60]!r}; the data directory has {names}"
