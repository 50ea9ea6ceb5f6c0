"""REP-4, PUB-3: a generation is confirmed at most once, and `--if-generation` never undoes a later publish.

Two of three origins are upgraded from 0.5.0 when the majority is lost. The upgraded survivor recovers with
`--accept-data-loss`, and confirms the lost generation's number again. A delayed job with `--if-generation` of the lost
generation then undoes that publish. `--control` upgrades the third origin first.

The bug was found with an earlier release in the place of 0.5.0.
"""

import time

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import BINARY, Cluster, get_release_binary, write_files
from regressions.support.commands import install_binary, run_checked
from regressions.support.http_client import fetch_when_available


@pytest.mark.bug("L44")
def test_recovery_during_upgrade_reuses_generation():
    with Cluster(origin_count=3, binary=get_release_binary("SPLITKEY_0_5")) as cluster:
        survivor, *lost_origins = cluster.origins
        install_binary(cluster, BINARY)
        for origin in cluster.origins[: 3 if IS_CONTROL else 2]:
            run_checked(cluster, "restart", config=origin["config"])
        time.sleep(3)
        cluster.kill_node(survivor)
        lost_generation = cluster.publish_files({"index": b"lost"}).stdout.split()[1]
        for origin in lost_origins:
            cluster.kill_node(origin)
        cluster.start_node(survivor)
        time.sleep(2)
        lost_names = ",".join(origin["name"] for origin in lost_origins)
        run_checked(cluster, "recover", "--without", lost_names, "--accept-data-loss")

        generation = cluster.publish_files({"index": b"newest"}).stdout.split()[1]
        write_files(cluster.directory / "delayed", {"index": b"delayed"})
        result = cluster.run_command("publish", cluster.directory / "delayed", "--if-generation", lost_generation)
        body = fetch_when_available(cluster, "/index")[2]
        assert generation != lost_generation and body == b"newest", (
            f"generation {lost_generation} was lost and the next is {generation}; the delayed job exits with "
            f"{result.returncode}, and /index is {body!r}"
        )
