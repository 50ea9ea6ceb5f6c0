"""SEC-10, X26: with many extension patterns, one client's long paths stall an origin and fail other clients' requests.

Trigger: 1,000 locations `/**/*.eN` (the first argument changes the count). One client sends, one after another, paths of
14 kB whose segments have those extensions.
Expected, as in 0.3.0: under a millisecond each. Got: each holds a worker so long that the edge takes the origin for silent.
The limits are on other clients' latency, and on the origin's CPU time for a path.
`--control` has 10 patterns.
"""

import contextlib
import http.client
import os
import random
import statistics
import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL
from regressions.support.cluster import Cluster
from regressions.support.commands import apply_settings
from regressions.support.http_client import BackgroundLoad

DURATION_SECONDS = 10


@pytest.mark.bug("X31")
def test_long_path_is_slow_with_many_patterns():
    PATTERN_COUNT = 10 if IS_CONTROL else int(ARGUMENTS[0]) if ARGUMENTS else 1000

    with Cluster() as cluster:
        location = '[[location]]\npattern = "/**/*.e{}"\nheaders.Content-Type = "text/plain"\n'
        apply_settings(cluster, "".join(map(location.format, range(PATTERN_COUNT))))
        load = BackgroundLoad(cluster, cluster.edges, {"/hello.txt": b"hello\n"}, interval=0.05)
        # Each worker parses new settings at its next request, whatever the path.
        while load.outcomes.total() < 200:
            time.sleep(0.1)
        generator, durations, end_time = random.Random(1), [], time.monotonic() + DURATION_SECONDS
        while time.monotonic() < end_time:
            start_ticks = cluster.get_usage(cluster.origins[0])["cpu_ticks"]
            connection = http.client.HTTPSConnection("localhost", cluster.edges[0]["port"], context=cluster.tls_context)
            with contextlib.closing(connection), contextlib.suppress(OSError):
                connection.request("GET", "".join(f"/a.e{generator.randrange(PATTERN_COUNT)}" for _ in range(2000)))
                connection.getresponse().read()
            durations.append(
                (cluster.get_usage(cluster.origins[0])["cpu_ticks"] - start_ticks) / os.sysconf("SC_CLK_TCK")
            )
            time.sleep(0.1)
        outcomes, _ = load.stop_load()
    assert (
        set(outcomes) == {"ok"} and load.max_latency < 1 and statistics.mean(durations) < 0.25 and max(durations) < 1
    ), (
        f"{len(durations)} long paths took {statistics.mean(durations):.3f} s of CPU time each, "
        f"up to {max(durations):.2f} s; other clients: {outcomes}, up to {load.max_latency} s"
    )
