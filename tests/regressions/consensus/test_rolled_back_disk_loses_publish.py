"""REP-2: a sole origin whose disk is rolled back loses confirmed publishes, and its edges serve the earlier files.

Trigger: the disk returns to a snapshot from after the origin's last start. Expected: the confirmed version, or a refusal.
In --control the origin restarts after the snapshot, which the edge records.
"""

import shutil
import signal
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.consensus import DeployedConsensusCluster
from regressions.support.waiting import wait_until


@pytest.mark.bug("L3", xfail=True)
def test_rolled_back_disk_loses_publish():
    with DeployedConsensusCluster() as cluster:
        origin, snapshot_directory = cluster.origins[0], cluster.directory / "snapshot"
        record_path = Path(cluster.edges[0]["data_directory"], "cluster-1")
        cluster.publish_files({"index": b"old"})
        require_condition(cluster.fetch_until_answered("/index", 30)[1] == b"old", "the first version is not served")
        cluster.signal_node(origin, signal.SIGSTOP)
        shutil.copytree(origin["data_directory"], snapshot_directory)
        cluster.signal_node(origin, signal.SIGCONT)
        if IS_CONTROL:
            record = record_path.read_bytes()
            cluster.restart_origins()
            require_condition(wait_until(lambda: record_path.read_bytes() != record, 30), "the record is unchanged")
        cluster.publish_files({"index": b"new"})
        require_condition(cluster.fetch_until_answered("/index", 30)[1] == b"new", "the second version is not served")
        cluster.kill_node(origin)
        cluster.erase_disk(origin)
        shutil.copytree(snapshot_directory, origin["data_directory"])
        cluster.start_node(origin)
        assert cluster.fetch_until_answered("/index", 15)[1] != b"old"
