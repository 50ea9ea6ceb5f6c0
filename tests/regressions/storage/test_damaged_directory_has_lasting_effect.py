"""REP-3, PUB-20: one damaged inode or vanished directory on one origin of three has no lasting effect.

Trigger, with `--inode PATH`: one bit flips in the ext4 inode of PATH in the stopped origin's data directory (default
blobs/00). With `--remove PATH`: the directory PATH vanishes while the origin runs.
Expected: the origin becomes ready, and stores and serves the files of the next publish. --control omits the fault. Needs root.
"""

import shutil
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, get_option
from regressions.support.cluster import KIB, MIB, create_content
from regressions.support.consensus import ConsensusCluster
from regressions.support.disks import use_loop_disks
from regressions.support.waiting import wait_until


@pytest.mark.bug("H46", "--remove", "blobs/staging")
@pytest.mark.bug("H46")
@pytest.mark.bug("H46", "--inode", "blobs/packs")
@pytest.mark.bug("H46", "--inode", "catalog/log")
@pytest.mark.bug("H68", "--inode", "catalog", xfail=True, strict=False)
@pytest.mark.bug("H68", "--inode", "blobs", xfail=True, strict=False)
def test_damaged_directory_has_lasting_effect():
    with ConsensusCluster(3, 1) as cluster, use_loop_disks(cluster, cluster.origins[:1], 128 * MIB) as [disk]:
        origin = cluster.origins[0]
        cluster.publish_files({f"old/{index}": b"%d" % index for index in range(100)})
        cluster.attach_edge(cluster.edges[0], [origin])
        if IS_CONTROL:
            pass
        elif removed_path := get_option("--remove", ""):
            shutil.rmtree(disk.path / removed_path)
        else:
            cluster.kill_node(origin)
            disk.corrupt_inode(disk.path / get_option("--inode", "blobs/00"))
            cluster.start_node(origin)
        wait_until(lambda: cluster.is_ready(origin) or not cluster.list_pids(origin), 30)
        if not cluster.is_ready(origin):
            last_line = Path(origin["log"]).read_text().splitlines()[-1]
            pytest.fail(
                f"{origin['name']} has {len(cluster.list_pids(origin))} processes and is not ready: {last_line}"
            )
        content = create_content("new", 300 * KIB)
        cluster.publish_files({"new": content})
        status, body, _ = cluster.fetch_until_answered("/new", 20)
        assert body == content, f"{origin['name']} answers {status} for a new file"
