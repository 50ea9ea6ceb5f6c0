"""P3, REP-1: an origin that has loaded a snapshot during a publish decides its commit differently, and stays stale.

Trigger: as in test_snapshot_changes_outcome_of_commit.py, but with three origins and no `--if-generation`. One origin is
restarted in place while /mirror/debian is open. Its source changes before the publisher's automatic second attempt.
Expected: every origin has the confirmed tree. Got: the origins have different files in the same generation.
--control publishes too few files for a snapshot.
"""

import os
import signal
import subprocess
import time
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import Cluster, write_files

FILE_COUNT = 1 if IS_CONTROL else 10_000
EXCLUSIONS = ("--exclude", "/mirror/debian", "--exclude", "/mirror/ubuntu")


@pytest.mark.bug("L64")
def test_snapshot_makes_origins_diverge():
    with Cluster(3) as cluster:
        edge = cluster.edges[0]
        write_files(source := cluster.directory / "debian", {"Release": b"debian 1"})
        os.kill(edge_pid := cluster.list_pids(edge)[0], signal.SIGSTOP)
        options = ["--prefix", "/mirror/debian", "--prefetch", "--prefetch-timeout", "2m"]
        command = [cluster.program, "publish", "--config", cluster.admin_config, source, *options]
        cluster.children.append(publisher := subprocess.Popen(command, env=cluster.environment))
        time.sleep(1)
        publisher.send_signal(signal.SIGSTOP)
        os.kill(edge_pid, signal.SIGCONT)
        require_condition(publisher.poll() is None, "the publish of /mirror/debian has ended")
        cluster.publish_files({"Release": b"ubuntu 1"}, "--prefix", "/mirror/ubuntu")
        cluster.publish_files({f"pool/{index:0100}": b"" for index in range(FILE_COUNT)}, "--prefix", "/mirror/ubuntu")
        time.sleep(3)
        follower = next(
            node for node in cluster.origins[::-1] if not cluster.sum_metrics(node, "consensus_(is_)?leader$")
        )
        result = cluster.restart_node(follower)
        require_condition(result.returncode == 0, result.output)
        cluster.publish_files({"hello.txt": b"hello\n"}, "--delete", *EXCLUSIONS)
        write_files(source, {"Release": b"debian 2"})
        publisher.send_signal(signal.SIGCONT)
        if exit_code := publisher.wait():
            pytest.fail(f"the publish of /mirror/debian exited with {exit_code} without a competing command")
        head, *tables = Path(cluster.admin_config).read_text().split("[[origins]]")
        releases, config = [], Path(cluster.admin_config).with_name("single.toml")
        for index, table in enumerate(tables):
            config.write_text(f"{head}[[origins]]{table}")
            target = cluster.directory / f"export-{index}"
            result = cluster.run_command("export", target, "--prefix", "/mirror/debian", config=config)
            require_condition(result.returncode == 0, result.output)
            releases.append((target / "Release").read_text())
        assert len(set(releases)) == 1, f"after exit 0, the origins have {releases}"
