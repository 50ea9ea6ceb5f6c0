"""A leader that resumes from a pause expires a publish that has been renewed at the new leader throughout.

publishing.publication_timeout is 15 s and the pause 17 s. --defaults changes no setting and pauses for 122 s. --control pauses for 13 s less.
"""

import asyncio
import contextlib
import signal
import socket
import subprocess
import threading
import time
from pathlib import Path

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import MIB, Cluster, create_content, signal_node, write_files

USES_DEFAULTS = "--defaults" in ARGUMENTS
PAUSE_SECONDS = 122 if USES_DEFAULTS else 17
BYTES_PER_SECOND = 2 * MIB


@pytest.mark.bug("B22")
def test_paused_leader_aborts_live_publish():
    loop, rate_lock = asyncio.new_event_loop(), asyncio.Lock()
    threading.Thread(target=loop.run_forever, daemon=True).start()

    async def forward_stream(reader, writer, is_limited):
        with contextlib.suppress(OSError):
            while data := await reader.read(65536):
                if is_limited:
                    async with rate_lock:
                        await asyncio.sleep(len(data) / BYTES_PER_SECOND)
                writer.write(data)
                await writer.drain()
        writer.close()

    async def start_proxy(address):
        """Returns the address of a proxy to `address`. All proxies share an upload rate of BYTES_PER_SECOND."""

        async def handle_connection(reader, writer):
            target_reader, target_writer = await asyncio.open_connection(*address.split(":"))
            await asyncio.gather(
                forward_stream(reader, target_writer, True), forward_stream(target_reader, writer, False)
            )

        # With the loopback MSS, socket buffers would delay HTTP/2 pings past their timeout (H25).
        listener = socket.create_server(("127.0.0.1", 0))
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32768)
        listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1460)
        await asyncio.start_server(handle_connection, sock=listener)
        return "{}:{}".format(*listener.getsockname())

    with Cluster(
        3, 1, ["workers=1"] + ["publishing.publication_timeout=15s"] * (not USES_DEFAULTS), ["relay.workers=1"]
    ) as cluster:
        leader = max(cluster.origins, key=lambda origin: cluster.sum_metrics(origin, "consensus_(is_)?leader$"))
        head, *tables = Path(cluster.admin_config).read_text().split("[[origins]]")
        text = "\n[[origins]]".join([head, *sorted(tables, key=lambda table: leader["link_address"] in table)])
        for origin in cluster.origins:
            text = text.replace(
                origin["link_address"],
                asyncio.run_coroutine_threadsafe(start_proxy(origin["link_address"]), loop).result(),
            )
        config = Path(cluster.admin_config).with_name("proxied.toml")
        config.write_text(text)
        write_files(
            cluster.directory / "source", {"image.iso": create_content("image", BYTES_PER_SECOND) * (PAUSE_SECONDS + 8)}
        )
        command = [
            cluster.program,
            "publish",
            "--config",
            config,
            cluster.directory / "source",
            "--prefix",
            "/images",
            "--if-generation",
            "1",
        ]
        publisher = subprocess.Popen(
            command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, env=cluster.environment
        )
        cluster.children.append(publisher)
        time.sleep(4)
        signal_node(cluster, leader, signal.SIGSTOP)
        time.sleep(PAUSE_SECONDS - 13 * IS_CONTROL)
        require_condition(publisher.poll() is None, "the publish ended during the pause")
        signal_node(cluster, leader, signal.SIGCONT)
        output = publisher.communicate(timeout=50)[0].strip()
    assert publisher.returncode == 0, f"publish exited with {publisher.returncode}: {output}"
