"""PUB-11, PUB-18: a sole origin that moves to another machine dates its commits ahead by that machine's uptime.

Trigger: the origin stops, and starts on its data directory with another boot ID and 200 days of uptime (a time namespace).
The wall clock is always right. A publish then has `--delete-after 3s`.
Expected: `history` has the right time, and the omitted path is removed. Release 0.3.0 passes.
--control keeps the boot ID and the uptime. Needs root.
"""

import json
import subprocess
import time
import uuid

import pytest

from regressions.support.case import IS_CONTROL, log_line
from regressions.support.consensus import ConsensusCluster
from regressions.support.waiting import wait_until

UPTIME_SECONDS = 200 * 86_400


def start_on_other_machine(cluster, node):
    boot_id_path = cluster.directory / "boot_id"
    boot_id_path.write_text(f"{uuid.uuid4()}\n")
    script = 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"'
    command = ["unshare", "--mount", "--time", "--fork", f"--boottime={UPTIME_SECONDS}", "sh", "-c", script]
    with open(node["log"], "ab") as log:
        process = subprocess.Popen(
            [*command, boot_id_path, cluster.program, "origin", "--config", node["config"]],
            stdout=log,
            stderr=log,
            env=cluster.environment,
            start_new_session=True,
        )
    cluster.children.append(process)
    node["process_groups"].append(process.pid)


@pytest.mark.bug("B31")
def test_moved_origin_dates_commits_ahead():
    with ConsensusCluster(1, 1) as cluster:
        origin = cluster.origins[0]
        cluster.publish_files({"kept": b"1", "omitted": b"2"}, "--prefix", "/a")
        cluster.stop_node(origin)
        cluster.start_node(origin) if IS_CONTROL else start_on_other_machine(cluster, origin)
        cluster.wait_until_ready(origin)
        cluster.publish_files({"kept": b"1"}, "--prefix", "/a", "--delete-after", "3s")
        lead = (
            json.loads(cluster.run_command("history", "--json").stdout)["generations"][-1]["published_at"] - time.time()
        )
        log_line(cluster.run_command("ls", "/a").output)
        is_removed = wait_until(lambda: cluster.fetch_path("/a/omitted")[0] == 404, 20, 0.5)
        assert is_removed and abs(lead) < 60, (
            f"the commit is dated {lead / 86_400:.1f} days ahead; a path kept for 3 s is "
            + ("removed" if is_removed else "still served after 20 s")
        )
