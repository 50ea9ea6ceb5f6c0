"""BKT-2: `store move local` never ends on a disk that has room for the whole site, because the cache takes that room.

The site has 180 MiB and the origin's disk 320 MiB. The move reads through the cache of the bucket, which keeps all that
it reads and leaves only `publishing.min_free_space`; blobs may not use that reserve. The move waits for good, and so do
publishes. In the control, `store.cache_size` is 16 MiB.
"""

import shutil
import subprocess

import pytest

from regressions.support.bucket import BucketCluster, S3Server
from regressions.support.case import IS_CONTROL, log_line
from regressions.support.cluster import MIB, create_content, start_command
from regressions.support.waiting import wait_until


def move_to_tmpfs(cluster, origin, size):
    directory = origin["data_directory"]
    cluster.kill_node(origin)
    shutil.move(directory, f"{directory}.old")
    subprocess.run(["mount", "--mkdir", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", directory], check=True)
    shutil.copytree(f"{directory}.old", directory, dirs_exist_ok=True)
    cluster.restart_origins()


@pytest.mark.bug("H603", xfail=True)
def test_cache_blocks_move_to_local():
    files = {f"package-{index}": create_content(index, 6 * MIB) for index in range(30)}
    settings = ["store.cache_size=" + ("16MiB" if IS_CONTROL else "100GiB")]
    with S3Server() as server, BucketCluster(server, 1, origin_settings=settings) as cluster:
        [origin] = cluster.origins
        move_to_tmpfs(cluster, origin, 320 * MIB)
        cluster.publish_files(files)
        move = start_command(cluster, "store move local")
        wait_until(lambda: move.poll() is not None, 35)
        log_line({name: cluster.measure_directory(origin, name) // MIB for name in ("blobs", "cache", "catalog")})
        publish = cluster.start_publish({"new": create_content("new", 8 * MIB)}, "--timeout", "1s")
        log_line(publish.communicate()[0])
        assert move.poll() == 0, cluster.run_command("store status").output
