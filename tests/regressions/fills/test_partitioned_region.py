"""K26, CACHE-5: while a region cannot reach the other regions, its cold files keep stalling for 10 to 19 s, although the origin is healthy.

Trigger: default settings; 30 edges in 5 regions. A firewall drops connections to the link ports of four regions. All edges still
reach the origin. An edge of the fifth region gets requests for cold 1.5 MB packages, one at a time.
Expected: after the first hedges the edge bypasses the unreachable peers, and no file takes 10 s (pacman's timeout).
Got: the waits of up to four hedges add up, each failed wait lengthens the next, and an unreachable peer is avoided for only 2 to 8 s.
--control omits the firewall. Needs root and nft; it runs in a network namespace of its own.
"""

import asyncio
import subprocess
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import Cluster, create_content
from regressions.support.http_client import fetch_paths

MAX_DURATION, TIME_LIMIT = 10, 120


@pytest.mark.manual
def test_partitioned_region():
    files = {f"/{index}.deb": create_content(index, 1_500_000) for index in range(30)}

    with Cluster(edge_count=30, region_count=5) as cluster:
        edge, durations = cluster.edges[0], []
        cluster.publish_files(files)
        time.sleep(3)
        if not IS_CONTROL:
            ports = ",".join(
                peer["link_address"].rsplit(":", 1)[1] for peer in cluster.edges if peer["region"] != edge["region"]
            )
            rules = f"table inet partition {{ chain input {{ type filter hook input priority 0; tcp dport {{ {ports} }} drop; }}; }}\n"
            subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
        for path in files:
            if sum(durations) < TIME_LIMIT:
                start_time = time.monotonic()
                require_condition(
                    asyncio.run(fetch_paths(cluster, edge, files, [path], timeout=100)) == {"ok": 1},
                    f"{path} is not served",
                )
                durations.append(round(time.monotonic() - start_time, 1))
    assert max(durations) < MAX_DURATION, f"seconds per package: {durations}"
