"""K30 (REP-3, UPG-2): an origin of release 0.5.0 with an old disk gets a vote in a cluster of a later catalog format.

Trigger: three origins are upgraded from $SPLITKEY_0_5 and publish. All crash, and origin-2 returns with its earlier
disk and binary.

Expected: it gets no vote, as when it returns to a running cluster, or it serves.
Got: the recovery makes it a voter, and it never becomes ready.

--control starts the earlier disk with the current binary.

The bug was found with an earlier release in the place of 0.5.0.
"""

import os
import re
import shutil
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import BINARY
from regressions.support.consensus import ConsensusCluster
from regressions.support.waiting import wait_until


@pytest.mark.bug("H31")
def test_previous_release_becomes_voter():
    PREVIOUS_BINARY = Path(os.environ["SPLITKEY_0_5"]).resolve()

    with ConsensusCluster(3, 1, binary=PREVIOUS_BINARY) as cluster:
        *upgraded, reverted = cluster.origins
        image = cluster.directory / "image"

        for origin in cluster.origins:
            cluster.kill_node(origin)
        shutil.copytree(reverted["data_directory"], image)
        cluster.program = BINARY
        cluster.restart_origins()
        catalog_directory = Path(upgraded[0]["data_directory"], "catalog")
        require_condition(
            wait_until(lambda: any(catalog_directory.glob("FORMAT-splitkey-catalog-[89]")), 20),
            "the catalog format was not raised",
        )
        cluster.publish_files({"file": b"new"})

        for origin in cluster.origins:
            cluster.kill_node(origin)
            Path(origin["log"]).write_text("")
        cluster.erase_disk(reverted)
        shutil.copytree(image, reverted["data_directory"])
        cluster.program = BINARY if IS_CONTROL else PREVIOUS_BINARY
        cluster.start_node(reverted)
        cluster.program = BINARY
        for origin in upgraded:
            cluster.start_node(origin)
        is_ready = wait_until(lambda: cluster.is_ready(reverted), 20)
        voter_sets = re.findall(
            r"started a new epoch .*voters=(.*)", "".join(Path(origin["log"]).read_text() for origin in upgraded)
        )
        has_vote = any(reverted["name"] in voters for voters in voter_sets)
        assert is_ready or not has_vote, (
            f"the recovery chose the voters {voter_sets}; {reverted['name']} is ready: {is_ready}; roles {cluster.get_roles()}"
        )
