"""REP-4, PUB-3: `recover --accept-data-loss` on a running quorum in catalog format 3 skips the lost generation numbers.

Trigger: of three origins of release 0.3.0, one is lost and two return from disk snapshots, with this release. The operator
runs `recover --without`, and then records the loss with `recover --accept-data-loss`. A newer tree is published, and a job is
repeated with the lost number as its `--if-generation`.
Expected: exit 3. Without the fix, the newer tree has that number, so the job exits with 0 and replaces it.

--control passes both options in one command.
"""

import re
import shutil
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import BINARY, Cluster, get_release_binary, write_files
from regressions.support.commands import erase_origins, run_checked, start_origins, upgrade_edges


@pytest.mark.bug("L54")
def test_recorded_loss_reuses_generation():
    with Cluster(origin_count=3, binary=get_release_binary("SPLITKEY_0_3")) as cluster:

        def publish_release(content):
            return re.search(r"generation (\d+) confirmed", cluster.publish_files({"Release": content}).stdout)[1]

        *survivors, lost_origin = cluster.origins
        for origin in cluster.origins:
            cluster.kill_node(origin)
        for origin in survivors:
            snapshot = cluster.directory / origin["name"]
            shutil.copytree(origin["data_directory"], snapshot, ignore=shutil.ignore_patterns("*.sock"))
        start_origins(cluster)
        lost_generation = publish_release(b"version 1")
        erase_origins(cluster)
        upgrade_edges(cluster, BINARY)
        for origin in survivors:
            (cluster.directory / origin["name"]).rename(origin["data_directory"])
            cluster.start_node(origin)
        arguments = ["--without", lost_origin["name"]] + (["--accept-data-loss"] if IS_CONTROL else [])
        deadline = time.monotonic() + 30
        while (result := cluster.run_command("recover", *arguments)).returncode != 0:
            require_condition(time.monotonic() < deadline, result.output)
            time.sleep(0.5)
        for origin in survivors:
            cluster.wait_until_ready(origin)
        if not IS_CONTROL:
            run_checked(cluster, "recover", "--accept-data-loss")
        later_generation = publish_release(b"version 3")
        write_files(cluster.directory / "job", {"Release": b"version 2"})
        result = cluster.run_command("publish", cluster.directory / "job", "--if-generation", lost_generation)
    assert result.returncode == 3 and later_generation != lost_generation, (
        f"generation {lost_generation} was lost, and the next was {later_generation}; the job exited with {result.returncode}"
    )
