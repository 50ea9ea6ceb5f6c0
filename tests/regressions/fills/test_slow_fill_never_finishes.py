"""CACHE-3, CACHE-5, ADM-2: over a slow path to the origin, cold downloads hang while the same bytes are sent again and again.

Trigger: default settings; a proxy limits the origin's bytes to the edge to 100 kB/s; 5 clients download 5 cold files of 2 MiB.
Expected: all finish in about 105 s (10 MiB at that rate), or are refused.
Got: downloads hang. Each fill is cancelled after 60 s although it makes progress, and the origin answers the retry from
chunk 0 again. The edge cuts the clients 5 minutes later; `--wait` waits for that.
--control downloads the same files over the same path, two at a time.
"""

import asyncio
import contextlib
import re
import socket
import threading
import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL
from regressions.support.cluster import KIB, MIB, Cluster, create_content
from regressions.support.http_client import Connection

BYTES_PER_SECOND = 100_000
TIMEOUT = 450 if "--wait" in ARGUMENTS else 170


class ThrottlingProxy:
    """Forwards to `target_port`. The responses of all connections share BYTES_PER_SECOND."""

    def __init__(self, target_port):
        self.target_port, self.response_length, self.idle_time = target_port, 0, 0
        self.listener = socket.create_server(("127.0.0.1", 0))
        threading.Thread(target=lambda: asyncio.run(self.run_server()), daemon=True).start()

    async def run_server(self):
        await (await asyncio.start_server(self.handle_connection, sock=self.listener)).serve_forever()

    async def handle_connection(self, reader, writer):
        target_socket = socket.socket()
        target_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16 * KIB)
        if target_socket.connect_ex(("127.0.0.1", self.target_port)):
            return writer.close()
        target_reader, target_writer = await asyncio.open_connection(sock=target_socket, limit=8 * KIB)
        await asyncio.gather(
            self.forward_stream(reader, target_writer, False), self.forward_stream(target_reader, writer, True)
        )

    async def forward_stream(self, reader, writer, is_throttled):
        with contextlib.suppress(OSError):
            while data := await reader.read(4 * KIB):
                if is_throttled:
                    self.response_length += len(data)
                    self.idle_time = max(self.idle_time, time.monotonic() - 0.05) + len(data) / BYTES_PER_SECOND
                    await asyncio.sleep(self.idle_time - time.monotonic())
                writer.write(data)
                await writer.drain()
        writer.close()


@pytest.mark.bug("H3")
def test_slow_fill_never_finishes():
    files = {f"/{index}.deb": create_content(index, 2 * MIB) for index in range(5)}
    received_lengths, outcomes = dict.fromkeys(files, 0), dict.fromkeys(files, "hanging")

    async def download_file(cluster, path, permits):
        async with permits:
            connection = await Connection.open(cluster, cluster.edges[0])
            connection.send_request(path)
            status, headers = await connection.read_head()
            with contextlib.suppress(OSError):
                while received_lengths[path] < int(headers["content-length"]) and (
                    data := await connection.reader.read(MIB)
                ):
                    received_lengths[path] += len(data)
            outcomes[path] = status if received_lengths[path] == int(headers["content-length"]) else "cut"
            connection.close()

    async def download_files(cluster):
        permits = asyncio.Semaphore(2 if IS_CONTROL else len(files))
        await asyncio.wait(
            [asyncio.create_task(download_file(cluster, path, permits)) for path in files], timeout=TIMEOUT
        )

    with Cluster(edge_settings=["control.discover_origins=false"]) as cluster:
        origin, edge = cluster.origins[0], cluster.edges[0]
        cluster.publish_files(files)
        proxy = ThrottlingProxy(int(origin["link_address"].rsplit(":", 1)[1]))
        cluster.edit_config(
            edge, re.escape(f'"{origin["link_address"]}"'), f'"127.0.0.1:{proxy.listener.getsockname()[1]}"'
        )
        cluster.kill_node(edge)
        cluster.start_node(edge)
        cluster.wait_until_ready(edge)
        start_time = time.monotonic()
        asyncio.run(download_files(cluster))
        duration = time.monotonic() - start_time
    assert set(outcomes.values()) <= {200, 503} and proxy.response_length < 12.5 * MIB, (
        f"after {duration:.0f} s the downloads are {list(outcomes.values())} at {[length // KIB for length in received_lengths.values()]} of 2048 KiB; "
        f"the origin has sent {proxy.response_length / MIB:.1f} MiB for 10 MiB of files"
    )
