"""REP-4, PUB-3: a forced recovery during the upgrade from 0.3.0 confirms the number of a lost generation again.

Trigger: one origin of three is stopped for its upgrade. The others confirm a publish and are lost. The upgraded origin recovers
without them, and a newer tree is published. A job is then repeated with the lost number as its `--if-generation`.
Expected: exit 3. Got: the newer tree has that number, so the job exits with 0 and replaces it.

--old-survivor also starts one of the lost origins again, with release 0.5.0 and an empty disk. It is upgraded if
`recover` asks for that.
--control removes the lost origins before that publish, which raises the catalog format.
"""

import re
import shutil
import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL
from regressions.support.cluster import BINARY, Cluster, get_release_binary, write_files
from regressions.support.commands import install_binary, run_checked, upgrade_edges


@pytest.mark.bug("L44")
@pytest.mark.bug("L44", "--old-survivor")
def test_forced_recovery_during_upgrade_reuses_generation():
    with Cluster(origin_count=3, binary=get_release_binary("SPLITKEY_0_3")) as cluster:

        def publish_release(content):
            return re.search(r"generation (\d+) confirmed", cluster.publish_files({"Release": content}).stdout)[1]

        *lost_origins, survivor = cluster.origins
        lost_names = [origin["name"] for origin in lost_origins]
        cluster.kill_node(survivor)
        lost_generation = publish_release(b"version 1")
        for origin in lost_origins:
            cluster.kill_node(origin)
        if "--old-survivor" in ARGUMENTS and not IS_CONTROL:
            shutil.rmtree(lost_origins[-1]["data_directory"])
            install_binary(cluster, get_release_binary("SPLITKEY_0_5"))
            cluster.start_node(lost_origins[-1])
            lost_names.pop()
        upgrade_edges(cluster, BINARY)
        cluster.start_node(survivor)
        arguments, deadline = ("--without", ",".join(lost_names), "--accept-data-loss"), time.monotonic() + 60
        while (result := cluster.run_command("recover", *arguments)).returncode != 0 and time.monotonic() < deadline:
            if "needs this release" in result.stderr:
                cluster.kill_node(lost_origins[-1])
                cluster.start_node(lost_origins[-1])
            time.sleep(0.5)
        cluster.wait_until_ready(survivor)
        if IS_CONTROL:
            for name in lost_names:
                run_checked(cluster, "origins remove", name)
            time.sleep(5)
        later_generation = publish_release(b"version 3")
        write_files(cluster.directory / "job", {"Release": b"version 2"})
        result = cluster.run_command("publish", cluster.directory / "job", "--if-generation", lost_generation)
    assert result.returncode == 3 and later_generation != lost_generation, (
        f"generation {lost_generation} was lost, and the next was {later_generation}; the job exited with {result.returncode}"
    )
