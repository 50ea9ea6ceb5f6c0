"""TRF-3: a rate rule answers 200 instead of 429 to requests that wait far longer than 10 s, so their clients time out.

Trigger: a rule with `bytes_per_second = "1 MB"` and `per = "rule"`, and 200 clients that arrive over 4 s at a sole origin.
Expected: a request that would wait for 10 s gets 429, so an admitted download is never silent for much longer.
Got: almost all get 200, and then no byte for over 30 s.
--control has 30 clients, whose turns take under 10 s.
"""

import asyncio
import collections
import time

import pytest

from regressions.support.case import IS_CONTROL, log_line
from regressions.support.cluster import MIB, create_content
from regressions.support.commands import run_checked
from regressions.support.http_client import Connection

ARRIVAL_SECONDS = 4
OBSERVATION_SECONDS = 45
MAX_SILENCE_SECONDS = 20


async def measure_silence(cluster, start_delay, deadline):
    """Returns the status, and the longest time without a byte of the body until `deadline`."""
    await asyncio.sleep(start_delay)
    connection = await Connection.open(cluster, cluster.edges[0])
    connection.send_request("/image")
    status, _ = await connection.read_head()
    max_silence, has_data = 0, status == 200
    while has_data and (start_time := time.monotonic()) < deadline:
        try:
            has_data = await asyncio.wait_for(connection.reader.read(MIB), deadline - start_time)
        except TimeoutError:
            has_data = False
        max_silence = max(max_silence, time.monotonic() - start_time)
    connection.close()
    return status, max_silence


@pytest.mark.bug("H641", xfail=True, strict=False)
def test_rate_rule_admits_every_waiting_request(cluster):
    cluster.publish_files({"image": create_content("image", 16 * MIB)})
    rules_path = cluster.directory / "rules.toml"
    rules_path.write_text('[[rule]]\nname = "images"\naction = "limit"\nbytes_per_second = "1 MB"\nper = "rule"\n')
    run_checked(cluster, "rules", rules_path)
    client_count, deadline = 30 if IS_CONTROL else 200, time.monotonic() + OBSERVATION_SECONDS

    async def run_clients():
        delays = (index * ARRIVAL_SECONDS / client_count for index in range(client_count))
        return await asyncio.gather(*(measure_silence(cluster, delay, deadline) for delay in delays))

    results = asyncio.run(run_clients())
    statuses = dict(collections.Counter(status for status, _ in results))
    silences = sorted(silence for status, silence in results if status == 200)
    late_count = sum(silence > MAX_SILENCE_SECONDS for silence in silences)
    log_line(f"statuses {statuses}; median silence {silences[len(silences) // 2]:.1f} s, longest {silences[-1]:.1f} s")
    assert late_count == 0, f"{late_count} admitted downloads got no byte for over {MAX_SILENCE_SECONDS} s; {statuses}"
