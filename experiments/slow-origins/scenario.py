#!/usr/bin/env python3
"""Measures the p99 of downloads, second by second, around a fault of the first origin or edge
(journal/origin-outliers.md, journal/disk-deadlines.md).

Needs root, the Python packages of tests/regressions, and SPLITKEY naming a release build:
    unshare --net --mount experiments/slow-origins/scenario.py SPLITKEY_LOAD starvation packet-loss
With --edge-faults, new connections follow the answers of `splitkey dns` at once, as with a TTL of 0.
Each origin, or then each edge, has one CPU, so that the fleet has a capacity, which is measured first.
"""

import argparse
import collections
import contextlib
import json
import os
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[2] / "tests"))

from regressions.support.cluster import Cluster
from regressions.support.commands import get_cluster_status
from regressions.support.slow_origins import (
    FAULTS,
    evict_from_page_cache,
    filter_packets,
    get_link_port,
    install_slow_disk,
)
from regressions.support.steering import DnsServer, assign_edge_addresses

# The origins' memory caches hold half of it, so that a disk is needed.
CORPUS_ARGUMENTS = [
    "--packages=2000",
    "--package-size=59kB",
    "--indexes=0",
    "--images=0",
]
ORIGIN_SETTINGS = [
    "workers=1",
    "concentrate_load=true",
    "tagging.memory_cache_size=64MiB",
]
NORMAL_SECONDS, RECOVERY_SECONDS = 4, 5
MAX_P99_MILLISECONDS = 50
STEERED_ADDRESS = "127.0.2.1"


def start_load(cluster: Cluster, program: Path, *options: str) -> subprocess.Popen:
    (cluster.directory / "history").unlink(missing_ok=True)
    sources = ",".join(f"127.1.{index}.1" for index in range(64))
    command = [
        program,
        "run",
        "--cacert",
        cluster.ca_certificate,
        *cluster.client_addresses,
    ]
    command += [
        *CORPUS_ARGUMENTS,
        "--mix=package",
        "--threads=8",
        "--new-connections=0.05",
        "--drain=3s",
    ]
    command += [
        f"--source-addresses={sources}",
        f"--history={cluster.directory / 'history'}",
        *options,
    ]
    return subprocess.Popen(
        command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    )


def read_history(cluster: Cluster) -> list[dict]:
    with open(cluster.directory / "history") as file:
        return [json.loads(line) for line in file]


def compute_p99(milliseconds: list[float]) -> float:
    return (
        sorted(milliseconds)[len(milliseconds) * 99 // 100]
        if milliseconds
        else float("nan")
    )


def pin_nodes(cluster: Cluster, nodes: list[dict], cpus: list[int]) -> None:
    for node, cpu in zip(nodes, cpus):
        [pid] = cluster.list_pids(node)
        subprocess.run(
            ["taskset", "-apc", str(cpu), str(pid)],
            check=True,
            stdout=subprocess.DEVNULL,
        )


def follow_dns(cluster: Cluster, server: DnsServer) -> None:
    """Spreads new connections to STEERED_ADDRESS over the edges that `server` names, until it stops."""
    ports, current = {edge["ip"]: edge["port"] for edge in cluster.edges}, None
    while server.process.poll() is None:
        with contextlib.suppress(Exception):
            addresses = server.list_addresses()
            if addresses and addresses != current:
                targets = ", ".join(
                    f"{index} : {ip} . {ports[ip]}"
                    for index, ip in enumerate(addresses)
                )
                rule = f"ip daddr {STEERED_ADDRESS} tcp dport 443 dnat ip to numgen inc mod {len(addresses)} map {{ {targets} }};"
                table = f"table ip dns {{ chain output {{ type nat hook output priority 0; {rule} }}; }}"
                script = f"add table ip dns\nflush table ip dns\n{table}\n"
                subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)
                current = addresses
        time.sleep(0.1)


def start_fault(cluster: Cluster, node: dict, name: str):
    if name == "none":
        return contextlib.nullcontext()
    if node["role"] == "edge" and name in ("packet-loss", "one-way-partition"):
        ports = f"{{ {node['port']}, {get_link_port(node)} }}"
        # The replies to steered connections have their translated port.
        replies, loss = f"ct reply proto-src {ports}", "numgen random mod 100 < 15"
        condition = loss if name == "packet-loss" else "ct direction reply"
        return filter_packets(f"meta l4proto tcp {replies} {condition} drop;")
    return FAULTS[name](cluster, node)


def measure_fault(
    cluster: Cluster, node: dict, program: Path, name: str, rate: float, seconds: int
) -> None:
    load = start_load(
        cluster,
        program,
        f"--rate={rate:.0f}",
        f"--duration={2 + NORMAL_SECONDS + seconds}s",
    )
    time.sleep(2 + NORMAL_SECONDS)
    if name.endswith("disk"):
        evict_from_page_cache(Path(node["data_directory"]))
    with start_fault(cluster, node, name):
        fault_time, problem_times = time.time(), {}
        while load.poll() is None:
            for problem in get_cluster_status(cluster)["problems"]:
                problem_times.setdefault(
                    f"{problem['subject']} {problem['kind']}", time.time() - fault_time
                )
            time.sleep(0.5)
    problems = [
        f"{problem} at {delay:.1f} s" for problem, delay in problem_times.items()
    ]
    start_times, by_second, failures = (
        {},
        collections.defaultdict(list),
        collections.Counter(),
    )
    for entry in sorted(read_history(cluster), key=lambda entry: entry["attempt"]):
        start_time = start_times.setdefault(entry["download_id"], entry["start_time"])
        if entry["error"] or entry["status"] not in (200, 206):
            failures[entry["error"] or entry["status"]] += 1
        else:
            by_second[int((start_time / 1e6 - fault_time) // 1)].append(
                (entry["end_time"] - start_time) / 1e3
            )
    normal, recovered = (
        compute_p99([value for second in period for value in by_second[second]])
        for period in (range(-NORMAL_SECONDS, 0), range(RECOVERY_SECONDS, seconds))
    )
    timeline = " ".join(
        f"{compute_p99(by_second[second]):.0f}" for second in range(min(seconds, 8))
    )
    verdict_count = sum(
        cluster.sum_metrics(edge, "slow_origin_verdicts") for edge in cluster.edges
    )
    print(
        f"{name}: p99 {normal:.0f} ms, from {RECOVERY_SECONDS} s {recovered:.0f}; by second {timeline}"
    )
    print(
        f"  failed {dict(failures)}; verdicts {verdict_count:.0f}; {', '.join(problems)}",
        flush=True,
    )


def measure_capacity(cluster: Cluster, program: Path) -> float:
    """Returns the highest tried arrival rate with a p99 under MAX_P99_MILLISECONDS. A closed loop reaches more."""
    start_load(cluster, program, "--clients=500", "--duration=3s").wait()
    rate = sum(entry["status"] == 200 for entry in read_history(cluster)) / 3
    while True:
        rate *= 0.75
        start_load(cluster, program, f"--rate={rate:.0f}", "--duration=3s").wait()
        history = sorted(read_history(cluster), key=lambda entry: entry["start_time"])
        p99 = compute_p99(
            [
                (entry["end_time"] - entry["start_time"]) / 1e3
                for entry in history[len(history) // 3 :]
            ]
        )
        print(f"p99 at {rate:.0f} requests/s: {p99:.0f} ms", flush=True)
        if p99 < MAX_P99_MILLISECONDS:
            return rate


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("load_program", type=Path)
    parser.add_argument("faults", nargs="+", choices=["none", *FAULTS])
    parser.add_argument("--origins", type=int, default=5)
    parser.add_argument(
        "--load", type=float, default=0.7, help="fraction of the capacity"
    )
    parser.add_argument(
        "--rate", type=float, help="requests per second, instead of --load"
    )
    parser.add_argument("--seconds", type=int, default=10, help="length of each fault")
    parser.add_argument(
        "--edge-faults",
        action="store_true",
        help="slow the first of four edges instead",
    )
    arguments = parser.parse_args()
    # The nodes have their own sessions, so only the clusters' cleanup ends them.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    cpus = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cpus[arguments.origins :])
    rate, shape = (
        arguments.rate,
        (
            arguments.origins,
            2,
            ORIGIN_SETTINGS,
            ["relay.workers=4", "cache.memory_size=512MiB"],
        ),
    )
    if arguments.edge_faults:
        shape = (1, 4, ["workers=2"], ["relay.workers=1", "cache.memory_size=64MiB"])
    for name in arguments.faults:
        with Cluster(*shape) as cluster:
            nodes = cluster.edges if arguments.edge_faults else cluster.origins
            cluster.client_addresses = [edge["https_address"] for edge in cluster.edges]
            if name.endswith("disk"):
                install_slow_disk(
                    cluster,
                    nodes[0],
                    directory_name="cache" if arguments.edge_faults else "blobs",
                )
            if arguments.edge_faults:
                assign_edge_addresses(cluster)
                server = DnsServer(cluster).start_server()
                server.wait_for_edges(cluster.edges)
                threading.Thread(
                    target=follow_dns, args=(cluster, server), daemon=True
                ).start()
                cluster.client_addresses = [f"{STEERED_ADDRESS}:443"]
            corpus = cluster.directory / "corpus"
            subprocess.run(
                [arguments.load_program, "corpus", corpus, *CORPUS_ARGUMENTS],
                check=True,
                capture_output=True,
            )
            cluster.run_command("publish", "--prefetch", corpus)
            # On a shared machine, other work can starve a pinned node, which is then not healthy.
            if name != "none" or arguments.rate is None:
                pin_nodes(cluster, nodes, cpus)
            if rate is None:
                rate = arguments.load * measure_capacity(
                    cluster, arguments.load_program
                )
                print(f"{rate:.0f} requests/s")
            measure_fault(
                cluster, nodes[0], arguments.load_program, name, rate, arguments.seconds
            )


if __name__ == "__main__":
    main()
