"""`splitkey dev --state-dir D` fails once the nodes' directories in D have been deleted. Release 0.5.0 starts again.

Trigger: a reset that keeps the CAs, which clients trust. With --data only the origins' data is deleted, which stops
release 0.5.0 too.
Expected: a new cluster that serves. Got: "the origin belongs to another cluster" after 20 s. --control deletes nothing.
"""

import shutil
import subprocess
from pathlib import Path

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL
from regressions.support.consensus import DeployedConsensusCluster
from regressions.support.waiting import wait_until


@pytest.mark.bug("B951")
@pytest.mark.bug("B951", "--data")
def test_dev_refuses_its_new_cluster():
    with DeployedConsensusCluster() as cluster:
        nodes = cluster.origins + cluster.edges
        for node in nodes:
            cluster.kill_node(node)
        directories = [Path(node["config"]).parent for node in nodes]
        if "--data" in ARGUMENTS:
            directories = [origin["data_directory"] for origin in cluster.origins]
        for directory in () if IS_CONTROL else directories:
            shutil.rmtree(directory)
        description_path = cluster.directory / "state/cluster.json"
        supervisor = subprocess.Popen(cluster.command, env=cluster.environment)
        cluster.children.append(supervisor)
        wait_until(lambda: description_path.exists() or supervisor.poll() is not None, 120)
        assert description_path.exists(), f"`dev` has not started; its exit code is {supervisor.poll()}"
        assert cluster.fetch_until_answered("/hello.txt", 20)[:2] == (200, b"hello\n")
