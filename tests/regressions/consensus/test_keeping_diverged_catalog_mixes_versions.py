"""P1, HTTP-1, PUB-16, PUB-17: the documented steps to keep the diverged origins' catalog record no loss, so a resume mixes versions.

Trigger: three origins, default settings. origin-0 misses a publish, the other two fail, and the operator runs `recover
--without origin-1,origin-2 --accept-data-loss` and publishes version B of /image. A client downloads half of it. The two
return and show as diverged. The operator keeps their catalog as replication.md says: stop all, move origin-0's catalog
directory away, start all, run `recover --accept-data-loss`. The client resumes with `curl -C -`.

Expected: 412, and a Last-Modified after that of version B.
Got: the cluster recovers before the command, which fails with "needs no recovery". curl exits 0 with half of B and half of A.

--control also moves origin-2's catalog away, so that the cluster waits for the command.
"""

import os
import subprocess
import time
from email.utils import parsedate_to_datetime
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.consensus import ConsensusCluster
from regressions.support.waiting import wait_until

SIZE = 200_000
VERSION_A, VERSION_B = b"A" * SIZE, b"B" * SIZE


@pytest.mark.bug("W8")
def test_keeping_diverged_catalog_mixes_versions():
    with ConsensusCluster(3, 1) as cluster:
        survivor, *lost = cluster.origins
        download = cluster.directory / "download"

        def run_curl(*arguments):
            url = f"https://localhost:{cluster.edges[0]['port']}/image"
            return subprocess.run(
                ["curl", "-sf", "--noproxy", "*", "--cacert", cluster.ca_certificate, "-o", download, *arguments, url],
                check=False,
            ).returncode

        def get_date():
            return parsedate_to_datetime(cluster.fetch_until_answered("/image", 30)[2]["Last-Modified"])

        cluster.publish_files({"image": VERSION_A})
        time.sleep(1)
        cluster.kill_node(survivor)
        cluster.publish_files({"other": b"only on the lost origins"})
        for origin in lost:
            cluster.kill_node(origin)
        cluster.start_node(survivor)
        require_condition(
            wait_until(
                lambda: (
                    cluster.run_command("recover", "--without", "origin-1,origin-2", "--accept-data-loss").returncode
                    == 0
                ),
                15,
            ),
            "recover failed",
        )
        log_line(cluster.publish_files({"image": VERSION_B}).output)
        previous_date = get_date()
        require_condition(run_curl() == 0 and download.read_bytes() == VERSION_B, "version B is not served")
        os.truncate(download, SIZE // 2)

        for origin in lost:
            cluster.start_node(origin)
        require_condition(
            wait_until(lambda: list(cluster.get_roles().values()).count("diverged") == 2, 15),
            "the origins do not show as diverged",
        )
        for origin in cluster.origins:
            cluster.stop_node(origin)
        for origin in [survivor] + lost[1:] * IS_CONTROL:
            os.rename(Path(origin["data_directory"], "catalog"), cluster.directory / f"catalog-{origin['name']}")
        for origin in cluster.origins:
            cluster.start_node(origin)
        time.sleep(2)
        result = cluster.run_command("recover", "--accept-data-loss")
        log_line(f"recover: exit {result.returncode}: {result.output.splitlines()[0]}")

        date, exit_code = get_date(), run_curl("-C", "-")
        content = download.read_bytes()
        assert (exit_code != 0 or content == VERSION_A) and date > previous_date, (
            f"curl -C - exited {exit_code} with {content.count(b'B')} bytes of B and {content.count(b'A')} of A; "
            f"Last-Modified moved by {(date - previous_date).total_seconds():+.0f} s"
        )
