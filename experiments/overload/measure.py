"""Offers three times the capacity of one resource, or cuts a loaded site's origins off (journal/overload-limits.md).

    sudo SPLITKEY=target/release/splitkey PYTHONPATH=tests unshare --net python3 experiments/overload/measure.py SCENARIO

SCENARIO is `fill`, `tags`, `uplink`, `connections`, or `outages PERCENT`. The last changes the firewall, so the script
runs only in a network namespace of its own.
"""

import collections
import contextlib
import json
import os
import random
import shutil
import socket
import subprocess
import sys
import time

from regressions.support.cluster import BINARY, DeployedCluster, start_wrapped_node

LOAD_BINARY = BINARY.with_name("splitkey-load")
SOURCE_ADDRESSES = ",".join(f"127.1.{index}.1" for index in range(250))
CORPUS = "--packages 1 --indexes 4 --index-size 4KiB --image-size 256MiB"
BYTES_PER_SECOND, LOAD_SECONDS, WARMUP_SECONDS, OUTAGE_SECONDS = 600_000, 30, 240, 60
IMAGES = f"--mix image=1 --random-offsets --slow 1 --slow-rate {BYTES_PER_SECOND} --batch-records --drain 0s"
ORIGIN_SETTINGS = ["workers=1", "tagging.memory_cache_size=320MiB"]
EDGE_SETTINGS = ["relay.workers=1", "cache.memory_size=384MiB"]
# Beside a busy loop, a thread with this nice value gets a twentieth of their CPU time.
TAGGING_NICE_VALUE = 13


class Load:
    """Clients that do not retry, and give up after 30 s without a byte."""

    def __init__(self, cluster, options, source_addresses=SOURCE_ADDRESSES):
        self.history = cluster.directory / f"{len(cluster.children)}.history"
        options += f" --cacert {cluster.ca_certificate} --history {self.history} --retries 0 --threads 2"
        addresses = ",".join(edge["https_address"] for edge in cluster.edges)
        command = [
            LOAD_BINARY,
            "run",
            addresses,
            "--source-addresses",
            source_addresses,
            *options.split(),
        ]
        self.process = subprocess.Popen(
            command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
        )
        cluster.children.append(self.process)

    def collect_entries(self):
        self.process.wait()
        return list(map(json.loads, self.history.read_text().splitlines()))


def is_admitted(entry):
    return entry["status"] in (200, 206)


def get_stall_seconds(entry):
    start_time, end_time = entry.get("stall", (0, 0))
    return (end_time - start_time) / 1e6


def publish_corpus(cluster, corpus, *arguments):
    directory = cluster.directory / "corpus"
    subprocess.run(
        [LOAD_BINARY, "corpus", directory, *corpus.split()],
        check=True,
        capture_output=True,
    )
    result = cluster.run_command("publish", directory, *arguments)
    assert result.returncode == 0, result.output
    shutil.rmtree(directory)


def throttle_tagging(cluster):
    """Gives each origin's tagging threads a small part of one CPU. Priorities may apply only within a session, so each
    origin's session has a busy loop. It outlives the origin, whose death therefore frees next to nothing."""
    cpu = random.choice(list(os.sched_getaffinity(0)))
    script = f"set -m; taskset -c {cpu} sh -c 'while [ -d /proc/{os.getpid()} ]; do :; done' & exec \"$@\""
    for origin in cluster.origins:
        cluster.kill_node(origin)
        start_wrapped_node(cluster, origin, ["bash", "-c", script, "bash"])
    for node in cluster.origins + cluster.edges:
        cluster.wait_until_ready(node)
    time.sleep(3)
    Load(
        cluster, f"{CORPUS} --mix image=1 --clients 8 --downloads 8 --batch-records"
    ).collect_entries()
    for pid in (pid for origin in cluster.origins for pid in cluster.list_pids(origin)):
        for thread_id in map(int, os.listdir(f"/proc/{pid}/task")):
            with contextlib.suppress(ProcessLookupError):
                if os.getpriority(os.PRIO_PROCESS, thread_id) > os.getpriority(
                    os.PRIO_PROCESS, pid
                ):
                    os.setpriority(os.PRIO_PROCESS, thread_id, TAGGING_NICE_VALUE)
                    os.sched_setaffinity(thread_id, {cpu})


def measure_download_capacity(cluster):
    """Returns how many downloads would use the rate at which the origins tag for 150 unpaced clients."""
    options = f"{CORPUS} --mix image=1 --random-offsets --batch-records --clients 150 --duration 14s --drain 0s"
    # Their aborts would shorten the reserves of the prefixes in SOURCE_ADDRESSES.
    load = Load(cluster, options, "127.0.0.1")
    lengths = []
    for seconds in (3, 10):
        time.sleep(seconds)
        lengths.append(
            sum(
                cluster.sum_metrics(origin, "origin_tagged_bytes")
                for origin in cluster.origins
            )
        )
    load.collect_entries()
    capacity = round((lengths[1] - lengths[0]) / 10 / BYTES_PER_SECOND)
    print(f"capacity: {capacity} downloads")
    return capacity


def measure_overload(cluster, corpus, options):
    """Starts ten downloads and a probe, then the load of `options`, and observes 10 s beyond its end."""
    duration = f"--duration {5 + LOAD_SECONDS + 12}s"
    earlier_load = Load(cluster, f"{corpus} {IMAGES} --clients 10 --ramp 2s {duration}")
    probe_load = Load(
        cluster,
        f"{corpus} --mix index=1 --conditional 0 --new-connections 1 --rate 5 {duration}",
    )
    time.sleep(5)
    load = Load(cluster, f"{corpus} {options} --duration {LOAD_SECONDS}s")
    end_time = time.time() + LOAD_SECONDS
    time.sleep(LOAD_SECONDS + 5)
    later_load = Load(
        cluster, f"{corpus} {IMAGES} --clients 5 --downloads 5 --ramp 2s --duration 5s"
    )
    probes = probe_load.collect_entries()
    groups = {
        "load": load.collect_entries(),
        "earlier downloads": earlier_load.collect_entries(),
        "downloads from 5 s after the load": later_load.collect_entries(),
        "probes from 5 s after the load": [
            entry for entry in probes if entry["start_time"] / 1e6 > end_time + 5
        ],
        "all probes": probes,
    }
    for name, entries in groups.items():
        admitted = list(filter(is_admitted, entries))
        stalls = list(map(get_stall_seconds, admitted))
        print(
            f"{name}: {len(admitted)} of {len(entries)} admitted; {sum(entry['outcome'] == 'failed' for entry in admitted)} cut;"
            f" {sum(stall >= 5 for stall in stalls)} stalled for 5 s; longest stall over 1 s: {max(stalls, default=0):.1f} s"
        )
    print([cluster.get_metrics(origin, "refusals_total") for origin in cluster.origins])


def format_crowd(client_count):
    return f"{IMAGES} --clients {client_count} --downloads {client_count} --ramp {LOAD_SECONDS // 2}s"


def run_fill():
    """Two origins send 100 Mbit/s each, and the edges' caches hold a tenth of the corpus."""
    corpus = f"{CORPUS.removeprefix('--packages 1')} --packages 300 --package-size 2MiB"
    edge_settings = [
        "relay.workers=1",
        "cache.memory_size=64MiB",
        "cache.disk_size=32MiB",
    ]
    with DeployedCluster(
        2,
        2,
        [*ORIGIN_SETTINGS, "admission.uplink_megabits_per_second=100"],
        edge_settings,
    ) as cluster:
        publish_corpus(cluster, corpus)
        rate = 3 * 2 * 100e6 / 8 / (2 << 20) / 0.8
        measure_overload(
            cluster,
            corpus,
            f"--mix package=1 --zipf 0 --new-connections 1 --rate {rate:.0f}",
        )


def run_tags():
    with DeployedCluster(2, 2, ORIGIN_SETTINGS, EDGE_SETTINGS) as cluster:
        publish_corpus(cluster, CORPUS, "--prefetch")
        throttle_tagging(cluster)
        measure_overload(
            cluster, CORPUS, format_crowd(3 * measure_download_capacity(cluster))
        )


def run_uplink():
    """One origin sends 3 Mbit/s. A byte of tags, framing included, covers about 600 bytes of content."""
    with DeployedCluster(1, 2, ORIGIN_SETTINGS, EDGE_SETTINGS) as cluster:
        publish_corpus(cluster, CORPUS, "--prefetch")
        Load(
            cluster, f"{CORPUS} --mix image=1 --clients 8 --downloads 8 --batch-records"
        ).collect_entries()
        cluster.edit_config(
            cluster.origins[0],
            r"uplink_megabits_per_second = \d+",
            "uplink_megabits_per_second = 3",
        )
        assert cluster.restart_node(cluster.origins[0]).returncode == 0
        time.sleep(5)
        measure_overload(
            cluster, CORPUS, format_crowd(round(3 * 3e6 / 8 * 600 / BYTES_PER_SECOND))
        )


def run_connections():
    with DeployedCluster(
        2, 2, [*ORIGIN_SETTINGS, "admission.max_connections=150"], EDGE_SETTINGS
    ) as cluster:
        publish_corpus(cluster, CORPUS, "--prefetch")
        measure_overload(cluster, CORPUS, format_crowd(3 * 2 * 150))


def print_demand(cluster, phase, seconds):
    time.sleep(seconds)
    patterns = (
        "origin_(open_)?connections$",
        "origin_demand_cores",
        "origin_tagged_bytes",
        "refusals_total",
    )
    origins = [origin for origin in cluster.origins if origin["process_groups"]]
    figures = [
        [round(cluster.sum_metrics(origin, pattern), 2) for origin in origins]
        for pattern in patterns
    ]
    print(
        f"{phase}: connections, demand, tagged bytes, refusals: {figures}", flush=True
    )


def run_outages(percent):
    """Kills one of four origins, and then drops the origins' packets twice for 60 s, 55 s apart."""
    with DeployedCluster(4, 2, ORIGIN_SETTINGS, EDGE_SETTINGS) as cluster:
        publish_corpus(cluster, CORPUS, "--prefetch")
        throttle_tagging(cluster)
        client_count = measure_download_capacity(cluster) * percent // 100
        load = Load(
            cluster,
            f"{CORPUS} {IMAGES} --clients {client_count} --ramp 20s --duration {WARMUP_SECONDS + 230}s",
        )
        print_demand(cluster, "before the death", WARMUP_SECONDS)
        fault_times = {"death": time.time()}
        cluster.kill_node(
            max(
                cluster.origins,
                key=lambda origin: cluster.sum_metrics(origin, "origin_demand_bytes"),
            )
        )
        ports = ",".join(
            origin["link_address"].rsplit(":", 1)[1] for origin in cluster.origins
        )
        rules = f"tcp dport {{ {ports} }} drop; tcp sport {{ {ports} }} drop;"
        for name, seconds in (("first outage", 30), ("second outage", 55)):
            print_demand(cluster, f"before the {name}", seconds)
            fault_times[name] = time.time()
            chain = f"chain input {{ type filter hook input priority 0; {rules} }}"
            subprocess.run(["nft", f"table ip outage {{ {chain}; }}"], check=True)
            time.sleep(OUTAGE_SECONDS)
            subprocess.run(["nft", "delete table ip outage"], check=True)
        entries = list(filter(is_admitted, load.collect_entries()))
    end_times = [*list(fault_times.values())[1:], time.time()]
    for (name, fault_time), end_time in zip(
        fault_times.items(), end_times, strict=True
    ):
        outcomes, reserve_seconds = collections.Counter(), []
        for entry in entries:
            if entry["head_time"] / 1e6 < fault_time < entry["end_time"] / 1e6:
                stall_time = entry.get("stall", (0, 0))[0] / 1e6
                is_lost = (
                    entry["outcome"] == "failed" and entry["end_time"] / 1e6 < end_time
                )
                is_stalled = (
                    get_stall_seconds(entry) >= 5
                    and fault_time - 1 < stall_time < end_time
                )
                age = "old" if entry["head_time"] / 1e6 < fault_time - 10 else "young"
                outcomes[
                    age, "lost" if is_lost else "stalled" if is_stalled else "continued"
                ] += 1
                if is_stalled and age == "old":
                    reserve_seconds.append(
                        (
                            round(stall_time - fault_time),
                            round(fault_time - entry["head_time"] / 1e6),
                        )
                    )
        deciles = sorted(reserve_seconds)[:: len(reserve_seconds) // 10 + 1]
        print(
            f"{name}: {dict(outcomes)}; deciles of (reserve, age) of old downloads that stalled, s: {deciles}"
        )


SCENARIOS = {
    "fill": run_fill,
    "tags": run_tags,
    "uplink": run_uplink,
    "connections": run_connections,
    "outages": run_outages,
}
assert [name for _, name in socket.if_nameindex()] == ["lo"], (
    "run this under `unshare --net`"
)
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
SCENARIOS[sys.argv[1]](*map(int, sys.argv[2:]))
