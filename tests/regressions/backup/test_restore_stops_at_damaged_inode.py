"""BAK-4, BAK-2: one damaged inode makes a whole backup impossible to restore, even with --accept-data-loss, and to update.

Trigger: one bit flips in the ext4 inode of one of a backup's blobs. ext4 and XFS report damaged metadata as EBADMSG or EUCLEAN, not EIO.
Expected: `restore` names the path, and with --accept-data-loss restores the rest.
Got: it exits 1 with only "Bad message (os error 74)", which names no file. `backup --verify` fails the same way.

--control flips a bit of the blob's content instead. Needs root and debugfs.
"""

import contextlib

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import MIB, create_content
from regressions.support.commands import run_checked, run_logged
from regressions.support.consensus import ConsensusCluster
from regressions.support.disks import create_loop_disk, flip_bit, get_blob_path


@pytest.mark.bug("L12")
def test_restore_stops_at_damaged_inode():
    with ConsensusCluster() as cluster, contextlib.ExitStack() as mounts:
        origin, files = cluster.origins[0], {f"/{index}.deb": create_content(index, 300_000) for index in range(10)}
        cluster.publish_files(files)
        disk = create_loop_disk(cluster.directory / "disk", 64 * MIB)
        mounts.callback(disk.unmount_disk)
        backup_directory = disk.path / "backup"
        run_checked(cluster, "backup", backup_directory)
        blob_path = get_blob_path({"data_directory": backup_directory}, files["/3.deb"])
        if IS_CONTROL:
            flip_bit(blob_path, 100)
        else:
            disk.corrupt_inode(blob_path)
            run_logged(cluster, "backup", backup_directory, "--verify")
        cluster.kill_node(origin)
        cluster.erase_disk(origin)
        result = run_logged(
            cluster, "restore", "--replace-site", backup_directory, "--accept-data-loss", config=origin["config"]
        )
        cluster.start_node(origin)
        is_served = result.returncode == 0 and cluster.fetch_until_answered("/4.deb", 20)[1] == files["/4.deb"]
    assert is_served, f"restore --accept-data-loss exited {result.returncode}; an intact file is served: {is_served}"
