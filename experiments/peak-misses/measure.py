"""Repeats the peak misses of docs/release-day.md and docs/wide-area.md on one machine (journal/peak-misses.md).

    sudo SPLITKEY=target/release/splitkey PYTHONPATH=tests unshare --net python3 experiments/peak-misses/measure.py SCENARIO

`outages` changes the firewall, so the script runs only in a network namespace of its own.
"""

import collections
import json
import os
import socket
import subprocess
import sys
import time
import tomllib
from collections.abc import Container
from pathlib import Path
from typing import Any

from regressions.support.cluster import BINARY, Cluster

LOAD_BINARY = BINARY.with_name("splitkey-load")
IMAGES = "--mix image=1 --random-offsets --slow 1 --drain 0s --batch-records"
SOURCE_ADDRESSES = ",".join(f"127.1.{index}.1" for index in range(200))
Entry = dict[str, Any]


class Load:
    def __init__(self, cluster: Cluster, name: str, options: str) -> None:
        self.name, self.history = name, cluster.directory / f"{name}.history"
        addresses = ",".join(edge["https_address"] for edge in cluster.edges)
        options += f" --cacert {cluster.ca_certificate} --history {self.history} --source-addresses {SOURCE_ADDRESSES}"
        self.start_time = time.time()
        self.process = subprocess.Popen(
            [LOAD_BINARY, "run", addresses, *options.split()],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        cluster.children.append(self.process)

    def sleep_until(self, seconds: float) -> None:
        time.sleep(max(0, self.start_time + seconds - time.time()))

    def print_report(self, excluded_addresses: Container[str] = ()) -> list[Entry]:
        self.process.wait()
        entries = list(map(json.loads, self.history.read_text().splitlines()))
        entries = [
            entry for entry in entries if entry["address"] not in excluded_addresses
        ]
        outcomes = collections.Counter(entry["outcome"] for entry in entries)
        admitted = [entry for entry in entries if entry["status"] in (200, 206)]
        stalls = sorted(
            (
                round((end - start) / 1e6, 1),
                round(start / 1e6 - self.start_time),
                "body" if start > (entry["body_time"] or end) - 1000 else "start",
            )
            for entry in admitted
            if entry["attempt"] == 0
            for start, end in [entry.get("stall", (0, 0))]
            if end - start > 1e6
        )
        times = sorted(
            round((entry["end_time"] - entry["start_time"]) / 1e3)
            for entry in admitted
            if entry["outcome"] == "complete" and entry["verified_bytes"] < 1e6
        )
        gigabytes = sum(entry["verified_bytes"] for entry in entries) / 1e9
        print(
            f"{self.name}: {dict(outcomes)}; {len(admitted)} admitted; {gigabytes:.1f} GB"
        )
        print(
            f"  stalls over 1 s: {len(stalls)}; over 2 s: {sum(stall[0] > 2 for stall in stalls)}"
        )
        print(f"  longest (seconds, start, phase): {stalls[-5:]}")
        if len(times) >= 1000:
            quantiles = [times[int(len(times) * rank)] for rank in (0.5, 0.99, 0.999)]
            print(
                f"  under 1 MB: p50, p99, p99.9 {quantiles} ms; longest {times[-1]} ms"
            )
        return entries


def publish_corpus(cluster: Cluster, corpus: str, *arguments: str) -> None:
    tree = cluster.directory / "corpus"
    subprocess.run(
        [LOAD_BINARY, "corpus", tree, *corpus.split()], check=True, capture_output=True
    )
    result = cluster.run_command("publish", tree, *arguments)
    assert result.returncode == 0, result.output
    subprocess.run(["rm", "-r", tree], check=True)


def pin_node(cluster: Cluster, node: Any, cpus: set[int]) -> None:
    for pid in cluster.list_pids(node):
        for thread_id in os.listdir(f"/proc/{pid}/task"):
            os.sched_setaffinity(int(thread_id), cpus)


def run_outages(client_count: int = 2000) -> None:
    """Restarts each origin in place, and then drops the origins' packets twice for 60 s, 55 s apart."""
    corpus = "--packages 1 --indexes 1 --image-size 1GiB"
    with Cluster(
        origin_count=3,
        edge_count=2,
        origin_settings=[
            "workers=1",
            "tagging.memory_cache_size=2GiB",
            "concentrate_load=true",
        ],
        edge_settings=["cache.memory_size=2GiB", "relay.workers=2"],
    ) as cluster:
        publish_corpus(cluster, corpus, "--prefetch")
        options = f"{IMAGES} {corpus} --clients {client_count} --ramp 20s --duration 270s --timeout 120s --retries 0 --threads 6"
        load = Load(cluster, "images", options)
        load.sleep_until(35)
        for origin in cluster.origins:
            assert cluster.restart_node(origin).returncode == 0
        ports = ",".join(
            tomllib.loads(Path(origin["config"]).read_text())["link_address"].rsplit(
                ":", 1
            )[1]
            for origin in cluster.origins
        )
        rule = f"INPUT -p tcp -m multiport --ports {ports} -j DROP".split()
        outage_times = []
        for seconds in (75, 190):
            load.sleep_until(seconds)
            subprocess.run(["iptables", "-A", *rule], check=True)
            outage_times.append(time.time())
            load.sleep_until(seconds + 60)
            subprocess.run(["iptables", "-D", *rule], check=True)
        entries = load.print_report()
    for outage_time in outage_times:
        results: dict[str, list[float]] = collections.defaultdict(list)
        for entry in entries:
            if (
                entry["head_time"]
                and entry["head_time"] / 1e6 < outage_time < entry["end_time"] / 1e6
            ):
                start, end = (
                    time / 1e6 - outage_time for time in entry.get("stall", (0, 0))
                )
                is_lost = (
                    entry["outcome"] == "failed"
                    and entry["end_time"] / 1e6 < outage_time + 115
                )
                result = (
                    "lost"
                    if is_lost
                    else "stalled"
                    if end - start > 2 and -1 < start < 115
                    else "continued"
                )
                results[result].append(round(outage_time - entry["head_time"] / 1e6, 1))
        print(
            f"{len(results.pop('continued'))} continued; ages of the others: ", end=""
        )
        print({result: sorted(ages) for result, ages in results.items()})


def run_overload(client_count: int = 6000) -> None:
    """A new origin with one CPU gets more downloads within 60 s than it can tag."""
    corpus = "--packages 1000 --indexes 1 --image-size 2GiB"
    with Cluster(
        edge_count=2,
        origin_settings=["workers=1", "tagging.memory_cache_size=4GiB"],
        edge_settings=["cache.memory_size=3GiB", "relay.workers=4"],
    ) as cluster:
        publish_corpus(cluster, corpus, "--prefetch")
        origin = cluster.origins[0]
        cluster.kill_node(origin)
        cluster.start_node(origin)
        for node in [origin, *cluster.edges]:
            cluster.wait_until_ready(node)
        pin_node(cluster, origin, {max(os.sched_getaffinity(0))})
        loads = [
            Load(
                cluster,
                "images",
                f"{IMAGES} {corpus} --clients {client_count} --ramp 60s --duration 75s --threads 10",
            ),
            Load(
                cluster,
                "packages",
                f"{corpus} --mix package=1 --rate 20 --duration 75s --drain 5s --threads 1",
            ),
        ]
        for seconds in range(5, 75, 5):
            loads[0].sleep_until(seconds)
            print(
                seconds,
                cluster.get_metrics(
                    origin, "origin_(demand|open_connections|refusals)"
                ),
            )
        for load in loads:
            load.print_report()


def starve_edges(cluster: Cluster, edges: list[Any]) -> None:
    """Gives `edges` the lowest priority on one CPU, beside a busy loop."""
    cpus = {max(os.sched_getaffinity(0))}
    cluster.children.append(
        loop := subprocess.Popen(
            ["sh", "-c", "while :; do :; done"], start_new_session=True
        )
    )
    os.sched_setaffinity(loop.pid, cpus)
    for edge in edges:
        pin_node(cluster, edge, cpus)
        os.setpriority(os.PRIO_PGRP, edge["process_groups"][0], 19)


def run_cold_edges(edge_count: int = 300, starved_region_count: int = 0) -> None:
    """`cold-tail` of scripts/scale, with a smaller image and two downloads of it for each edge. An edge needs 70 MB of memory."""
    corpus = "--packages 1000 --indexes 100 --index-size 4KiB --image-size 256MiB"
    with Cluster(
        origin_count=8,
        edge_count=edge_count,
        region_count=edge_count // 10,
        origin_settings=[
            "workers=2",
            "tagging.memory_cache_size=256MiB",
            "concentrate_load=true",
        ],
        edge_settings=[
            "relay.workers=1",
            "cache.memory_size=32MiB",
            "cache.disk_size=32MiB",
        ],
    ) as cluster:
        publish_corpus(cluster, corpus)
        regions = sorted({edge["region"] for edge in cluster.edges})[
            :starved_region_count
        ]
        if starved_edges := [
            edge for edge in cluster.edges if edge["region"] in regions
        ]:
            starve_edges(cluster, starved_edges)
        loads = [
            Load(
                cluster,
                "images",
                f"{IMAGES} {corpus} --clients {2 * edge_count} --ramp 5s --duration 40s",
            ),
            Load(
                cluster,
                "packages",
                f"{corpus} --mix package=1 --rate {edge_count} --duration 40s",
            ),
        ]
        for seconds in range(0, 40, 10):
            loads[0].sleep_until(seconds)
            files = {f"/{index}": os.urandom(59_000) for index in range(20)}
            cluster.publish_files(files, "--prefix", "/updates")
        for load in loads:
            load.print_report()
            if starved_edges:
                print("Without the clients of starved edges, ", end="")
                load.print_report({edge["https_address"] for edge in starved_edges})
        sent_length = sum(
            cluster.sum_metrics(origin, 'origin_sent_bytes.*"fill"')
            for origin in cluster.origins
        )
        print(f"origin fill: {sent_length / 1e9:.2f} GB")


SCENARIOS = {
    "outages": run_outages,
    "overload": run_overload,
    "cold-edges": run_cold_edges,
}
assert [name for _, name in socket.if_nameindex()] == ["lo"], (
    "run this under `unshare --net`"
)
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
SCENARIOS[sys.argv[1]](*map(int, sys.argv[2:]))
