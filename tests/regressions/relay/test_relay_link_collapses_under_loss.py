"""K31 (capacity, P9): relay links keep the system's congestion control, although fill and RPC connections select BBR. Needs /dev/net/tun and BBR.

Trigger: CUBIC (Debian's default), a 100 ms round trip and 1% loss between one edge worker and its origin, and 500 requests/s for a cached file.
Expected: at least 95% are answered or refused within 6 s. Got: latencies of up to 30 s, and nothing is refused.
With --control, the route uses BBR; with --no-loss, no packet is dropped.
"""

import asyncio
import collections
import fcntl
import multiprocessing
import os
import re
import struct
import subprocess
import time
from pathlib import Path

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL
from regressions.support.cluster import Cluster
from regressions.support.http_client import Connection, classify_response
from regressions.support.traffic import DEFAULT_UPLINK_SETTING, apply_rules, get_link_port, get_percentiles

REQUESTS_PER_SECOND, DURATION, CONNECTION_COUNT = 500, 60, 200


def reflect_packets():
    """Returns each packet of tun0 after 50 ms, with its addresses swapped."""
    device, loop = os.open("/dev/net/tun", os.O_RDWR), asyncio.new_event_loop()
    fcntl.ioctl(device, 0x400454CA, struct.pack("16sH", b"tun0", 0x1001))  # TUNSETIFF, IFF_TUN | IFF_NO_PI

    def reflect_packet():
        packet = os.read(device, 65536)
        loop.call_later(0.05, os.write, device, packet[:12] + packet[16:20] + packet[12:16] + packet[20:])

    loop.add_reader(device, reflect_packet)
    loop.run_forever()


@pytest.mark.bug("H25")
def test_relay_link_collapses_under_loss():
    for command in (
        "route del table local local 127.0.0.0/8 dev lo",
        "route add table local local 127.0.0.0/9 dev lo",
        "tuntap add tun0 mode tun",
        "address add 127.200.0.1/24 dev tun0 scope link",
        "link set tun0 up",
        f"route add 127.200.0.2 dev tun0 src 127.200.0.1 congctl {'bbr' if IS_CONTROL else 'cubic'}",
    ):
        subprocess.run(["ip", *command.split()], check=True)
    Path("/proc/sys/net/ipv4/conf/tun0/route_localnet").write_text("1")

    async def measure_latencies():
        connections = await asyncio.gather(
            *(Connection.open(cluster, edge, f"127.1.{index}.1") for index in range(CONNECTION_COUNT))
        )
        await connections[0].get_response("/package.deb")
        if "--no-loss" not in ARGUMENTS:
            apply_rules(
                "table ip loss {\n chain input {\n type filter hook input priority 0;\n iifname tun0 numgen random mod 100 < 1 drop\n }\n}\n"
            )
        start_time, latencies = time.monotonic(), []

        async def send_requests(connection, due_times):
            for due_time in due_times:
                await asyncio.sleep(due_time - time.monotonic())
                connection.send_request("/package.deb")

        async def read_responses(connection, due_times):
            for due_time in due_times:
                outcomes[classify_response(await connection.read_response(), content)] += 1
                latencies.append(time.monotonic() - due_time)

        due_times = [start_time + index / REQUESTS_PER_SECOND for index in range(REQUESTS_PER_SECOND * DURATION)]
        await asyncio.wait(
            [
                asyncio.create_task(run(connection, due_times[index::CONNECTION_COUNT]))
                for index, connection in enumerate(connections)
                for run in (send_requests, read_responses)
            ],
            timeout=DURATION + 6,
        )
        return latencies

    multiprocessing.get_context("fork").Process(target=reflect_packets, daemon=True).start()
    content, outcomes = os.urandom(59_000), collections.Counter()
    with Cluster(
        origin_settings=[DEFAULT_UPLINK_SETTING], edge_settings=["relay.workers=1", "control.discover_origins=false"]
    ) as cluster:
        origin, edge = cluster.origins[0], cluster.edges[0]
        cluster.publish_files({"package.deb": content})
        cluster.edit_config(origin, r'(?m)^link_address = "127.0.0.1', 'link_address = "0.0.0.0')
        cluster.edit_config(edge, re.escape(origin["link_address"]), f"127.200.0.2:{get_link_port(origin)}")
        cluster.kill_node(edge)
        cluster.kill_node(origin)
        for node in (origin, edge):
            cluster.start_node(node)
            cluster.wait_until_ready(node)
        latencies = asyncio.run(measure_latencies())
    fraction = sum(latency < 6 for latency in latencies) / (REQUESTS_PER_SECOND * DURATION)
    assert fraction >= 0.95, (
        f"{fraction:.0%} of {REQUESTS_PER_SECOND * DURATION} requests were answered within 6 s; {dict(outcomes)}; latency p50, p99, max: {get_percentiles(latencies)}"
    )
