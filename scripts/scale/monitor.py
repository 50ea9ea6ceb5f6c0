"""Samples this machine's nodes and kernel."""

import contextlib
import json
import os
import socket
import time
from collections import defaultdict
from pathlib import Path

from inventory import Inventory, Node
from nodes import fetch_metrics, find_pid
from usage import UsageSampler, read_rows

KEEPALIVE_INTERVAL_SECONDS = 10
MACHINE_INTERVAL_SECONDS = 5
DISCARD_PORT = 9
EDGE_METRIC_PREFIXES = (
    "edge_fill_",
    "edge_cache_read_",
    "edge_sent_",
    "edge_connections",
    "edge_closed_",
    "edge_failover_",
    "edge_links",
    "edge_contacts",
    "edge_slow_origin_",
)
TCP_COUNTERS = (
    "RetransSegs",
    "TCPTimeouts",
    "TCPMemoryPressuresChrono",
    "TCPRcvQDrop",
    "ListenDrops",
    "OutRsts",
    "EstabResets",
)

Sample = dict[str, float]


def sample_origin(node: Node, data_directory: Path) -> Sample:
    pid = find_pid(node, data_directory)
    fields = Path(f"/proc/{pid}/stat").read_text().split()
    return fetch_metrics(node) | {
        "cpu_seconds": (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK"),
        "resident_bytes": int(fields[23]) * os.sysconf("SC_PAGE_SIZE"),
    }


def sample_machine(edges: list[Node]) -> Sample:
    """Returns the kernel's counters, and the sums of the metrics of `edges`."""
    sample: Sample = defaultdict(float)
    rows = read_rows("/proc/net/snmp") + read_rows("/proc/net/netstat")
    for names, values in zip(rows[::2], rows[1::2], strict=True):
        for name in set(names).intersection(TCP_COUNTERS):
            sample[f"{name}_total"] = int(values[names.index(name)])
    for file in Path("/sys/class/net").glob("*/statistics/tx_dropped"):
        sample["dropped_packets_total"] += int(file.read_text())
    tcp_pages = next(
        int(row[-1]) for row in read_rows("/proc/net/sockstat") if row[0] == "TCP:"
    )
    sample["tcp_memory_bytes"] = tcp_pages * os.sysconf("SC_PAGE_SIZE")
    ticks = [int(field) for field in read_rows("/proc/stat")[0][1:9]]
    sample["cpu_seconds"] = (sum(ticks) - sum(ticks[3:5])) / os.sysconf("SC_CLK_TCK")
    sample["steal_seconds"] = ticks[7] / os.sysconf("SC_CLK_TCK")
    for edge in edges:
        for name, value in fetch_metrics(edge).items():
            if name.startswith(EDGE_METRIC_PREFIXES):
                sample[name] += value
    return sample


def append_sample(path: Path, sample: Sample) -> None:
    values = {name: value for name, value in sample.items() if value}
    with path.open("a") as file:
        print(json.dumps(values | {"time": time.time()}), file=file)


def run_monitor(
    inventory: Inventory,
    host: str,
    data_directory: Path,
    output_directory: Path,
    duration_seconds: int,
    origin_interval_seconds: int,
) -> None:
    """Samples the nodes of `host`, and keeps the paths of an overlay network open."""
    origins, edges = (
        [node for node in nodes if node.machine.host == host]
        for nodes in (inventory.origins, inventory.edges)
    )
    role = next(machine.role for machine in inventory.machines if machine.host == host)
    addresses = [socket.gethostbyname(machine.host) for machine in inventory.machines]
    keepalive_socket = socket.socket(type=socket.SOCK_DGRAM)
    usage_sampler = UsageSampler()
    for second in range(duration_seconds):
        append_sample(
            output_directory / f"{host}.{role}-usage", usage_sampler.take_sample()
        )
        for address in addresses[
            second % KEEPALIVE_INTERVAL_SECONDS :: KEEPALIVE_INTERVAL_SECONDS
        ]:
            with contextlib.suppress(OSError):
                keepalive_socket.sendto(b"\0", (address, DISCARD_PORT))
        for origin in origins if second % origin_interval_seconds == 0 else []:
            with contextlib.suppress(OSError):
                append_sample(
                    output_directory / f"{origin.name}.samples",
                    sample_origin(origin, data_directory),
                )
        if second % MACHINE_INTERVAL_SECONDS == 0:
            append_sample(
                output_directory / f"{host}.{role}-machine", sample_machine(edges)
            )
        time.sleep(1 - time.time() % 1)
