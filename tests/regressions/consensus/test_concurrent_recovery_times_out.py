"""PUB-20 (U9, H74): concurrent reads of damaged copies time out together, although two origins have each file intact.

Trigger: 20 files of 2 MiB have one flipped bit each on the edge's origin, which receives 50 Mbit/s from its two peers.
Clients request them at the same time.
Expected, as before H74's fix: each response completes with content from a peer.
Got: most are reset. The fetches, each hedged to both peers after 100 ms, share the link and reach their timeout of 8 s.
With --cold, the edge has not cached the files, so its fills depend on the repairs of its only origin. --control does not limit the link.
"""

import collections
import subprocess

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, get_option, require_condition
from regressions.support.cluster import MIB, create_content
from regressions.support.consensus import ConsensusCluster
from regressions.support.disks import flip_bit, get_blob_path
from regressions.support.http_client import fetch_responses
from regressions.support.waiting import wait_until


def limit_send_rate(origins, megabits_per_second):
    """Limits what the link ports of `origins` send in all, in this network namespace."""
    ports = [origin["link_address"].rsplit(":", 1)[1] for origin in origins]
    for command in [
        "ip link set lo mtu 1500",
        "tc qdisc add dev lo root handle 1: htb",
        f"tc class add dev lo parent 1: classid 1:1 htb rate {megabits_per_second}mbit quantum 60000",
        "tc qdisc add dev lo parent 1:1 bfifo limit 500000",
        *(f"tc filter add dev lo parent 1: protocol ip u32 match ip sport {port} 0xffff flowid 1:1" for port in ports),
    ]:
        subprocess.run(command.split(), check=True)


@pytest.mark.bug("H81")
@pytest.mark.bug("H81", "--cold")
@pytest.mark.bug("H81", "--cold", "--file-count", "1", "--mebibytes", "100")
@pytest.mark.bug("H81", "--cold", "--file-count", "40")
def test_concurrent_recovery_times_out():
    file_size = get_option("--mebibytes", 2) * MIB
    files = {f"/{index}": create_content(index, file_size) for index in range(get_option("--file-count", 20))}

    with ConsensusCluster(3, 1) as cluster:
        cluster.publish_files(files)
        paths = [get_blob_path(origin, content) for origin in cluster.origins for content in files.values()]
        require_condition(wait_until(lambda: all(path.exists() for path in paths), 60), "an origin lacks a file")
        cluster.attach_edge(cluster.edges[0], cluster.origins[:1])
        if "--cold" not in ARGUMENTS:
            for path, content in files.items():
                require_condition(cluster.fetch_until_answered(path, 60)[1] == content, f"{path} is not served")
            # This empties the origin's memory cache.
            cluster.kill_node(cluster.origins[0])
            cluster.start_node(cluster.origins[0])
            cluster.wait_until_ready(cluster.origins[0])
        require_condition(cluster.fetch_until_answered("/hello.txt", 60)[0] == 200, "the site does not serve")
        for content in files.values():
            flip_bit(get_blob_path(cluster.origins[0], content), 300_000)
        if not IS_CONTROL:
            limit_send_rate(cluster.origins[1:], get_option("--megabits", 50))
        responses = fetch_responses(cluster, files, timeout=90)
    outcomes = collections.Counter(
        "ok" if body == content else status for (status, body), content in zip(responses, files.values(), strict=True)
    )
    assert set(outcomes) <= {"ok", 503}, f"outcomes: {dict(outcomes)}"
