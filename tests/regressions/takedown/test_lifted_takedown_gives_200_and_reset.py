"""PUB-14: after `takedown --lift`, a path whose content was deleted answers 200 and a reset instead of 503.

Trigger: default settings. A file is downloaded, taken down, deleted by the origin and the edge, and its takedown is lifted.
Expected: 503 until it is uploaded again.
Got: 200, and a reset after 5 s without a body, on every request. The origin's workers still list the blob as present, and tag it
from their memory cache, which the takedown has not purged. TLS 1.3 clients even get the deleted content.
--control omits the downloads before the takedown.
"""

import asyncio
import collections
import contextlib
import re
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, Cluster, create_content
from regressions.support.http_client import CONNECTION_ERRORS, Connection, create_passthrough_context


@pytest.mark.bug("H26")
def test_lifted_takedown_gives_200_and_reset():
    content = create_content(1, 3 * MIB)

    async def request_file(cluster, tls_context=None):
        connection = await Connection.open(cluster, cluster.edges[0], tls_context=tls_context)
        with contextlib.closing(connection):
            connection.send_request("/package.deb")
            status, headers = await connection.read_head()
            try:
                body = await connection.reader.readexactly(int(headers["content-length"]))
            except CONNECTION_ERRORS:
                return f"{status}, cut"
            return "200, whole content" if body == content else str(status)

    async def count_outcomes(cluster, count, tls_context=None):
        return dict(
            collections.Counter(await asyncio.gather(*(request_file(cluster, tls_context) for _ in range(count))))
        )

    with Cluster() as cluster:
        cluster.publish_files({"/package.deb": content})
        asyncio.run(count_outcomes(cluster, 0 if IS_CONTROL else 24))
        require_condition(cluster.run_command("takedown", "/package.deb").returncode == 0, "the takedown failed")
        time.sleep(12)
        blob_hash = re.search(r"[0-9a-f]{64}", cluster.run_command("takedown", "--list").output)[0]
        require_condition(cluster.run_command("takedown", "--lift", blob_hash).returncode == 0, "the lift failed")
        rounds = [
            asyncio.run(count_outcomes(cluster, 4, context))
            for context in (None, None, create_passthrough_context(cluster))
        ]
    assert all(outcomes == {"503": 4} for outcomes in rounds), (
        f"after the lift, split requests got {rounds[0]} and then {rounds[1]}; TLS 1.3 requests got {rounds[2]}"
    )
