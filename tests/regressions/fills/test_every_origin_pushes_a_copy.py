"""CACHE-3, P5: a small file that several edges request at once leaves the origins once per origin, not once per site.

Trigger: default settings and no fault; 8 origins in one site and 30 edges. Each of 30 new files of 500 kB is requested at
every edge at the same time.
Expected: one copy of each file, which is an origin share of about 3.5%.
Got: several copies. Each origin decides to push before the others' reports arrive.
The bytes are the kernel's `bytes_acked` of the link ports (needs `ss`). --control requests each file at one edge first.
--long takes 90 files, so that the result does not depend on how soon the first reports arrive.
"""

import asyncio
import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import Cluster, create_content
from regressions.support.http_client import Connection, classify_response
from regressions.support.traffic import UplinkMeter


class KeepAliveClient:
    """Repeats a request once if its connection ends without an answer, as docs/availability.md requires of clients.

    On a busy machine an edge may leave an origin as slow or silent. Any other close is an error.
    """

    def __init__(self, cluster: Cluster, edge: dict, connection: Connection) -> None:
        self.cluster, self.edge, self.connection, self.close_count = cluster, edge, connection, 0

    async def get_response(self, path: str) -> tuple[int, dict[str, str], bytes]:
        self.connection.send_request(path)
        try:
            status, headers = await self.connection.read_head()
        except asyncio.IncompleteReadError as error:
            if error.partial:
                raise
            self.close_count += 1
            self.connection.close()
            self.connection = await Connection.open(self.cluster, self.edge)
            return await self.connection.get_response(path)
        return status, headers, await self.connection.reader.readexactly(int(headers["content-length"]))

    def check_close_count(self) -> None:
        cause_count = self.cluster.sum_metrics(self.edge, "edge_(slow_origin_verdicts|failover_closes)_total")
        require_condition(
            self.close_count <= cause_count,
            f"{self.edge['name']} closed {self.close_count} connections, but left an origin {cause_count:.0f} times",
        )


@pytest.mark.bug("B1", "--long")
@pytest.mark.bug("B1")
def test_every_origin_pushes_a_copy():
    files = {f"/{index}.deb": create_content(index, 500_000) for index in range(90 if "--long" in ARGUMENTS else 30)}
    total_size = sum(map(len, files.values()))

    async def measure_sent_bytes(cluster):
        clients = [KeepAliveClient(cluster, edge, await Connection.open(cluster, edge)) for edge in cluster.edges]
        meters = list(map(UplinkMeter, cluster.origins))
        start_bytes = sum(meter.get_sent_bytes() for meter in meters)
        for path, content in files.items():
            if IS_CONTROL:
                await clients[0].get_response(path)
                await asyncio.sleep(0.5)
            responses = await asyncio.gather(*(client.get_response(path) for client in clients))
            require_condition(
                {classify_response(response, content) for response in responses} == {"ok"}, f"{path} is not served"
            )
        for client in clients:
            client.check_close_count()
        print(f"{sum(client.close_count for client in clients)} requests were repeated")
        return sum(meter.get_sent_bytes() for meter in meters) - start_bytes

    with Cluster(origin_count=8, edge_count=30, region_count=3) as cluster:
        cluster.publish_files(files)
        time.sleep(5)
        copy_count = asyncio.run(measure_sent_bytes(cluster)) / total_size
        origin_share = copy_count / len(cluster.edges)
    assert origin_share < 0.05, (
        f"the origins sent {copy_count:.2f} copies of each file, {origin_share:.1%} of the bytes delivered"
    )
