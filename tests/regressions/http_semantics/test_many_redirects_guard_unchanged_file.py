"""HTTP-5: one range gives 206 at a URL that has never had other content.

Trigger: 1,025 URLs, or as many as the first argument says, redirect to a file. None of them has had content.
Expected, as in release 0.3.0: 206. Got: 412.

--control has 1,024 redirects.
"""

import asyncio
import contextlib

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL
from regressions.support.cluster import Cluster
from regressions.support.commands import apply_settings
from regressions.support.http_client import Connection

REQUEST_COUNT = 100


async def collect_statuses(cluster):
    with contextlib.closing(await Connection.open(cluster, cluster.edges[0])) as connection:
        for _ in range(REQUEST_COUNT):
            connection.send_request("/hello.txt", "Range: bytes=1-\r\n")
        return {(await connection.read_response())[0] for _ in range(REQUEST_COUNT)}


@pytest.mark.bug("B24", xfail=True, strict=False)
def test_many_redirects_guard_unchanged_file():
    REDIRECT_COUNT = 1024 if IS_CONTROL else int(next(filter(str.isdigit, ARGUMENTS), "1025"))

    with Cluster() as cluster:
        apply_settings(
            cluster,
            "".join(map('[[location]]\npath = "/o/{}"\nredirect = "/hello.txt"\n'.format, range(REDIRECT_COUNT))),
        )
        start_ticks = cluster.get_usage(cluster.origins[0])["cpu_ticks"]
        statuses = asyncio.run(collect_statuses(cluster))
        tick_count = cluster.get_usage(cluster.origins[0])["cpu_ticks"] - start_ticks
    assert statuses == {206}, f"{REQUEST_COUNT} ranges got {statuses} and took {tick_count} ticks of CPU time"
