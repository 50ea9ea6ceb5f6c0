"""TRF-3: each origin admits a whole allowance's worth of requests that arrive together, so the downloads wait too long.

Trigger: a rule of 1 MB/s, an edge that uses three origins, and 200 requests of one client within an exchange interval.
Expected: a request that would wait for 5 s gets 429.
Got: 113 get 200 instead of 45, and wait up to 20 s between slices. `get` and `proxy` give up after 8 s.
--control has one origin.
"""

import asyncio

import pytest

from regressions.support.case import IS_CONTROL, log_line
from regressions.support.cluster import MIB, Cluster, create_content
from regressions.support.commands import run_checked
from regressions.support.http_client import Connection

REQUEST_COUNT = 200
# A slice is 7 records, and the rate pays for this many in 8 s and the burst.
MAX_ADMITTED_COUNT = 9_000_000 // (7 * 16384)


async def fetch_statuses(cluster):
    connections = [await Connection.open(cluster, cluster.edges[0]) for _ in range(REQUEST_COUNT)]
    for connection in connections:
        connection.send_request("/image")
    heads = await asyncio.gather(*(connection.read_head() for connection in connections))
    for connection in connections:
        connection.close()
    return [status for status, _ in heads]


@pytest.mark.bug("H1482", xfail=True, strict=False)
def test_rate_rule_admits_burst_at_each_origin():
    with Cluster(origin_count=1 if IS_CONTROL else 3) as cluster:
        cluster.publish_files({"image": create_content("image", 16 * MIB)})
        rules_path = cluster.directory / "rules.toml"
        rules_path.write_text('[[rule]]\nname = "images"\naction = "limit"\nbytes_per_second = "1 MB"\n')
        run_checked(cluster, "rules", rules_path)
        admitted_count = asyncio.run(fetch_statuses(cluster)).count(200)
        log_line(f"{admitted_count} of {REQUEST_COUNT} requests were admitted")
        assert admitted_count <= MAX_ADMITTED_COUNT
