"""REP-11, ARC-3: beside a large publish, one origin's slow link delays every takedown and small publish.

Trigger: one of five origins, which does not lead, receives 2 Mbit/s, and a publish adds 10 MB to the log.
Expected: takedowns meanwhile take under 8 s, because a majority and every read group are healthy.
Got: each waited 10 to 20 s for that origin's backlog.

--regions has two read groups. --publish runs small publishes instead of takedowns, at 2.5 Mbit/s.
--control does not limit the link.
"""

import os
import subprocess
import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import create_content, start_command, write_files
from regressions.support.consensus import DeployedConsensusCluster
from regressions.support.waiting import wait_until

REGION_COUNT, IS_PUBLISH = 2 * ("--regions" in ARGUMENTS), "--publish" in ARGUMENTS
SECRET_COUNT = 1000
MAX_DURATION = 8


def limit_input_rate(origin, rate):
    """Limits all that `origin` receives at its link port to `rate`, in the syntax of tc."""
    port = origin["link_address"].rsplit(":", 1)[1]
    for command in [
        "ip link set lo mtu 1500 gso_max_segs 1",
        "tc qdisc add dev lo root handle 1: htb",
        f"tc class add dev lo parent 1: classid 1:1 htb rate {rate} quantum 60000",
        "tc qdisc add dev lo parent 1:1 bfifo limit 30000",
        f"tc filter add dev lo parent 1: protocol ip u32 match ip dport {port} 0xffff flowid 1:1",
    ]:
        subprocess.run(command.split(), check=True)


def run_small_command(cluster, config, index):
    if not IS_PUBLISH:
        return cluster.run_command("takedown", f"/secrets/{index}", "--yes", config=config)
    write_files(cluster.directory / "small", {"index": b"%d" % index})
    return cluster.run_command("publish", cluster.directory / "small", "--prefix", "/small", config=config)


@pytest.mark.manual
@pytest.mark.bug("H1460")
@pytest.mark.bug("H1460", "--regions")
@pytest.mark.bug("H1461", "--regions", "--publish", xfail=True, strict=False)
def test_slow_link_blocks_takedown():
    dev_arguments = ["--origin-regions", str(REGION_COUNT)] if REGION_COUNT else []
    with DeployedConsensusCluster(5, 1, dev_arguments=dev_arguments) as cluster:
        has_groups = wait_until(lambda: len(cluster.list_origins()["read_groups"]) == REGION_COUNT, 60)
        require_condition(has_groups, "the read groups are not as configured")
        leader = cluster.find_leader()
        slow_origin = next(origin for origin in cluster.origins if origin is not leader)
        config = cluster.create_admin_config([origin for origin in cluster.origins if origin is not slow_origin])
        secrets = {str(index): b"secret %d" % index for index in range(SECRET_COUNT)}
        cluster.publish_files(secrets, "--prefix", "/secrets")
        tree = cluster.directory / "tree"
        write_files(tree, {"content": b"content"})
        for index in range(30_000):
            os.link(tree / "content", tree / create_content(index, 100).hex())
        if not IS_CONTROL:
            limit_input_rate(slow_origin, "2500kbit" if IS_PUBLISH else "2mbit")
        large_publish = start_command(cluster, "publish", tree, "--prefix", "/large", config=config)
        durations = []
        while large_publish.poll() is None and len(durations) < SECRET_COUNT:
            result = run_small_command(cluster, config, len(durations))
            assert result.returncode == 0, result.output
            durations.append(result.duration)
            time.sleep(0.3)
        output, _ = large_publish.communicate(timeout=200)
    print(f"durations: {durations}")
    assert large_publish.returncode == 0, output
    assert max(durations) < MAX_DURATION, durations
