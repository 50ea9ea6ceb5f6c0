"""Measures the origins' egress with a packet counter, through healthy edges with warm caches."""

import asyncio
import re

from harness import Cluster, Connection, require_condition
from scale_helpers import DEFAULT_UPLINK_SETTING, enter_network_namespace, get_egress_bytes


def start_cluster():
    enter_network_namespace()
    return Cluster(3, 4, [DEFAULT_UPLINK_SETTING], region_count=2)


def measure_share(cluster, path, connection_count, requests_per_connection, headers="", tls_context=None):
    """Returns the origins' egress, the delivered bytes of heads and bodies, and the bytes of the heads. Refusals count only as egress."""
    head_lengths, body_lengths = [], []

    async def send_requests(indexes):
        for index in indexes:
            connection = await Connection.open(
                cluster, cluster.edges[index % len(cluster.edges)], f"127.1.{index % 250}.1", tls_context=tls_context
            )
            for _ in range(requests_per_connection):
                connection.send_request(path, headers)
                head = await connection.reader.readuntil(b"\r\n\r\n")
                status = int(head[9:12])
                require_condition(status in (200, 206, 304, 503), f"GET {path} has status {status}")
                body = await connection.reader.readexactly(
                    0 if status == 304 else int(re.search(rb"(?i)content-length: (\d+)", head)[1])
                )
                if status == 503:
                    break
                head_lengths.append(len(head))
                body_lengths.append(len(body))
            connection.close()

    async def run_clients():
        await asyncio.gather(*(send_requests(range(first, connection_count, 20)) for first in range(20)))

    initial_bytes = get_egress_bytes()
    asyncio.run(run_clients())
    return get_egress_bytes() - initial_bytes, sum(head_lengths + body_lengths), sum(head_lengths)
