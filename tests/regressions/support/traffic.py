"""Traffic counters that use no metric of the product, and the driver and checker for swarm.c."""

import asyncio
import collections
import contextlib
import os
import re
import subprocess
from pathlib import Path

from regressions.support.case import require_condition
from regressions.support.cluster import Cluster, write_files
from regressions.support.http_client import Connection


class UplinkMeter:
    """Sums the kernel's `bytes_acked` over the sockets of the link port of `origin`. Closed sockets keep their last sample."""

    def __init__(self, origin):
        self.port, self.byte_counts = origin["link_address"].rsplit(":", 1)[1], {}

    def get_sent_bytes(self):
        output = subprocess.run(
            ["ss", "-HtniO", "state", "connected", f"sport = :{self.port}"], capture_output=True, text=True, check=True
        ).stdout
        for peer_port, byte_count in re.findall(rf":{self.port}\s+\S+:(\d+)\s.*?bytes_acked:(\d+)", output):
            self.byte_counts[peer_port] = int(byte_count)
        return sum(self.byte_counts.values())


ATTEMPT_FIELDS = {
    "client_id": int,
    "attempt_index": int,
    "port": int,
    "connect_time": float,
    "request_time": float,
    "head_time": float,
    "end_time": float,
    "status": int,
    "version": int,
    "received_length": int,
    "max_stall": float,
    "server_random": str,
    "server_share": str,
    "outcome": str,
}
Attempt = collections.namedtuple("Attempt", ATTEMPT_FIELDS)
DEFAULT_UPLINK_SETTING = "admission.uplink_megabits_per_second=2500"  # `splitkey dev` lifts the default cap.


def apply_rules(rules):
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def get_link_port(node):
    return int(node["link_address"].rsplit(":", 1)[1])


def start_egress_counter(cluster):
    ports = ",".join(str(get_link_port(origin)) for origin in cluster.origins)
    apply_rules(
        f"table ip egress {{\n chain input {{\n type filter hook input priority -10;\n tcp sport {{ {ports} }} counter\n }}\n}}\n"
    )


def get_egress_bytes():
    """Returns the TCP payload that the origins' link ports have sent. IP and TCP headers take 52 bytes per packet."""
    listing = subprocess.run(
        ["nft", "list", "table", "ip", "egress"], capture_output=True, text=True, check=True
    ).stdout
    packet_count, byte_count = map(int, re.search(r"packets (\d+) bytes (\d+)", listing).groups())
    return byte_count - 52 * packet_count


def sum_node_metrics(cluster, nodes, pattern):
    totals = collections.Counter()
    for node in nodes:
        with contextlib.suppress(OSError):
            totals.update(cluster.get_metrics(node, pattern))
    return {name: round(value, 2) for name, value in totals.items()}


def get_percentiles(values, fractions=(0.5, 0.99, 1)):
    values = sorted(values) or [0]
    return [round(values[min(len(values) - 1, int(fraction * len(values)))], 2) for fraction in fractions]


def create_versions(cluster, size, count):
    """Returns (ETag, directory) of `count` random versions of image.iso."""
    import blake3

    versions = []
    for index in range(count):
        content, directory = os.urandom(size), cluster.directory / f"version-{index}"
        write_files(directory, {"image.iso": content})
        versions.append((f'"{blake3.blake3(content).hexdigest()}"', directory))
    return versions


class Swarm:
    def __init__(
        self,
        cluster,
        edges,
        versions,
        client_count,
        ramp_seconds,
        bytes_per_second,
        range_length=0,
        read_timeout=60,
        process_count=4,
        first_id=0,
    ):
        program = cluster.directory / "swarm"
        if not program.exists():
            subprocess.run(
                ["cc", "-O2", "-o", program, Path(__file__).with_name("swarm.c"), "-lssl", "-lcrypto"], check=True
            )
        self.processes, self.outputs, count = [], [], client_count // process_count
        for client_id in range(first_id, first_id + count * process_count, count):
            self.outputs.append(cluster.directory / f"swarm-{client_id}.tsv")
            arguments = [
                program,
                cluster.ca_certificate,
                client_id,
                count,
                ramp_seconds,
                bytes_per_second,
                range_length,
                read_timeout,
                "/image.iso",
                ",".join(str(edge["port"]) for edge in edges),
                *(value for etag, directory in versions for value in (etag, directory / "image.iso")),
            ]
            with open(self.outputs[-1], "wb") as output:
                self.processes.append(subprocess.Popen(list(map(str, arguments)), stdout=output))
        cluster.children += self.processes

    def stop_clients(self):
        for process in self.processes:
            process.terminate()
        assert not any(process.wait() for process in self.processes), "a swarm process failed"
        lines = (line for output in self.outputs for line in output.read_text().splitlines())
        return [
            Attempt(*(parse(value) for parse, value in zip(ATTEMPT_FIELDS.values(), line.split("\t"))))
            for line in lines
        ]


def find_violations(attempts, confirmation_times=()):
    """Checks P1, P3, P4, P8, SEC-4 and SEC-5. `confirmation_times[N]` is when version N + 1 was confirmed."""
    violations = collections.Counter(
        attempt.outcome for attempt in attempts if re.search("WRONG|mac|decrypt", attempt.outcome)
    )
    violations["close_notify inside a body"] = sum(
        attempt.outcome == "close_notify" and attempt.status in (200, 206) for attempt in attempts
    )
    for field in ("server_random", "server_share"):
        values = [getattr(attempt, field) for attempt in attempts if attempt.request_time]
        violations[f"repeated {field}"] = len(values) - len(set(values))
    violations["stale response"] = sum(
        attempt.status in (200, 206)
        and attempt.version < sum(time < attempt.request_time for time in confirmation_times)
        for attempt in attempts
    )
    return dict(+violations)


def start_cluster():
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
