"""REP-12: a voter with a full disk refuses every request once it needs a snapshot.

Trigger: one of three voters has a full disk (ext4 on a loop device) and is paused during 17 publishes with 20,000 paths in all.
Expected: after it resumes, it "serves what it has".
Got: the leader has compacted its log, the voter cannot write the snapshot and so does not apply it, and files that it has get 503.

--control omits the pause. Needs root. The edge uses only that voter. All settings of the origins are defaults.
"""

import collections
import os
import signal
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, Cluster, write_files
from regressions.support.commands import restrict_edge
from regressions.support.disks import use_loop_disks
from regressions.support.http_client import fetch_responses


@pytest.mark.bug("H17")
def test_full_voter_cannot_install_snapshot():
    with Cluster(origin_count=3) as cluster, use_loop_disks(cluster, cluster.origins[2:], 320 * MIB) as (disk,):
        origin = cluster.origins[2]
        restrict_edge(cluster, cluster.edges[0], origin)
        write_files(
            cluster.directory / "pool",
            {f"{index % 300}/libexample-package-{index}_1.2.3-4_amd64.deb": b"hello\n" for index in range(10_000)},
        )
        disk.fill_disk()
        pid = cluster.list_pids(origin)[0]
        IS_CONTROL or os.kill(pid, signal.SIGSTOP)
        for index in range(15):
            cluster.publish_files({f"copy-{index}": b"hello\n"})
        for index in range(2):
            result = cluster.run_command("publish", cluster.directory / "pool", "--prefix", f"/pool-{index}")
            require_condition(result.returncode == 0, result.output)
            time.sleep(2)
        os.kill(pid, signal.SIGCONT)
        time.sleep(20)
        responses = collections.Counter(
            (status, body[:60]) for status, body in fetch_responses(cluster, ["/hello.txt"] * 8)
        )
        assert set(responses) == {(200, b"hello\n")}, (
            f"responses for a file that the voter has, 20 s later: {dict(responses)}"
        )
