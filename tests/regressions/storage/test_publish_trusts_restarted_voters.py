"""PUB-1: a publish exits with 0 although one voter of three has an unchanged file.

Trigger: the file vanishes on two origins, whose link from the third is slow, and the tree is published again.
By default both have just restarted. `--stop` only stops one. `--slow-disks` restarts neither, and
delays their `stat` of the file by 4 s. Got: exit code 0 with one copy. `--control` deletes nothing.
"""

import subprocess
from pathlib import Path

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import MIB, create_content, write_files
from regressions.support.commands import run_checked
from regressions.support.consensus import ConsensusCluster
from regressions.support.disks import get_blob_path
from regressions.support.shared_link import limit_link_rate
from regressions.support.waiting import wait_until


def delay_stat_calls(cluster, origin, path):
    [pid] = cluster.list_pids(origin)
    calls, relative_path = "newfstatat,statx", path.relative_to(path.parents[1])
    options = ["-f", "-qq", "-o", "/dev/null", f"-P{relative_path}", "-e", f"inject={calls}:delay_enter=4s:when=1"]
    cluster.children.append(subprocess.Popen(["strace", *options, "-p", str(pid)]))
    statuses = list(Path(f"/proc/{pid}/task").glob("*/status"))
    is_traced = wait_until(
        lambda: not any("TracerPid:\t0" in path.read_text() for path in statuses if path.exists()), 10
    )
    require_condition(is_traced, "strace has not attached")


@pytest.mark.bug("L80")
@pytest.mark.bug("L80", "--stop")
@pytest.mark.bug("L80", "--slow-disks")
def test_publish_trusts_restarted_voters():
    content = create_content("file", 12 * MIB)
    with ConsensusCluster(3, 1) as cluster:
        holder, *others = cluster.origins
        source, config = cluster.directory / "source", cluster.create_admin_config([holder])
        write_files(source, {"file": content})
        run_checked(cluster, "publish", source, config=config)
        paths = [get_blob_path(origin, content) for origin in cluster.origins]
        require_condition(wait_until(lambda: all(map(Path.exists, paths)), 30), "an origin lacks the file")
        for path in [] if IS_CONTROL else paths[1:]:
            path.unlink()
        if "--slow-disks" in ARGUMENTS:
            for origin, path in zip(others, paths[1:]):
                delay_stat_calls(cluster, origin, path)
        else:
            limit_link_rate(holder, "16mbit")
            for origin in others[:1] if "--stop" in ARGUMENTS else others:
                cluster.kill_node(origin)
            for origin in [] if "--stop" in ARGUMENTS else others:
                cluster.start_node(origin)
        output = run_checked(cluster, "publish", source, config=config).output
        assert sum(map(Path.exists, paths)) >= 2, output
