"""P4: when the edge dies during `rclone sync`, rclone deletes the downstream mirror's files and exits 0.

rclone sends `HEAD` for each entry of a listing, and takes a failed one for an absent file. http.md, EXC-2 and EXC-3 do not list it.
Trigger: SIGKILL to the edge during a second sync of 3,000 unchanged files.
Expected: a failure, or all files kept. Got: exit 0, and each file whose `HEAD` failed is deleted.

`--control` leaves the edge running. Needs rclone (seen with Debian 12's 1.60.1).
"""

import os
import subprocess

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import Cluster
from regressions.support.programs import run_program

FILE_COUNT = 3000


@pytest.mark.bug("W17", xfail=True)
def test_rclone_sync_deletes_files_after_edge_crash():
    with Cluster() as cluster:
        edge, mirror = cluster.edges[0], cluster.directory / "mirror"
        cluster.publish_files({f"pool/{index:04}": b"content" for index in range(FILE_COUNT)})
        command = [
            "rclone",
            "--config",
            os.devnull,
            "--ca-cert",
            cluster.ca_certificate,
            "sync",
            "--http-url",
            f"https://localhost:{edge['port']}/pool/",
            ":http:",
            mirror,
        ]
        require_condition(
            run_program(*command).returncode == 0 and len(os.listdir(mirror)) == FILE_COUNT, "the first sync failed"
        )

        def count_responses():
            return cluster.sum_metrics(cluster.origins[0], "origin_responses_total")

        first_count, rclone = count_responses(), subprocess.Popen(command, stderr=subprocess.DEVNULL)
        cluster.children.append(rclone)
        while count_responses() < first_count + 100 and rclone.poll() is None:
            pass
        if not IS_CONTROL:
            cluster.kill_node(edge)
        exit_code, remaining_count = rclone.wait(150), len(os.listdir(mirror))
    assert remaining_count == FILE_COUNT or exit_code != 0, (
        f"rclone sync exited {exit_code} and left {remaining_count} of {FILE_COUNT} files"
    )
