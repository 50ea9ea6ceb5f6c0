#!/usr/bin/env python3
"""Measures the p99 of downloads, second by second, around a fault of the first origin (journal/origin-outliers.md).

Needs root, the Python packages of tests/regressions, and SPLITKEY naming a release build:
    unshare --net --mount experiments/slow-origins/scenario.py SPLITKEY_LOAD starvation packet-loss
Each origin has one CPU, so that the fleet has a capacity, which a closed loop measures first.
"""

import argparse
import collections
import contextlib
import json
import os
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[2] / "tests"))

from regressions.support.cluster import Cluster
from regressions.support.commands import get_cluster_status
from regressions.support.slow_origins import FAULTS, install_slow_disk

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
NORMAL_SECONDS, RECOVERY_SECONDS = 6, 5


def start_load(cluster: Cluster, program: Path, *options: str) -> subprocess.Popen:
    (cluster.directory / "history").unlink(missing_ok=True)
    sources = ",".join(f"127.1.{index}.1" for index in range(64))
    command = [
        program,
        "run",
        "--cacert",
        cluster.ca_certificate,
        *(edge["https_address"] for edge in cluster.edges),
    ]
    command += [
        *CORPUS_ARGUMENTS,
        "--mix=package",
        "--threads=8",
        "--new-connections=0.05",
        "--drain=5s",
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


def pin_origins(cluster: Cluster, cpus: list[int]) -> None:
    for origin, cpu in zip(cluster.origins, cpus):
        [pid] = cluster.list_pids(origin)
        subprocess.run(
            ["taskset", "-apc", str(cpu), str(pid)],
            check=True,
            stdout=subprocess.DEVNULL,
        )


def evict_from_page_cache(directory: Path) -> None:
    for path in filter(Path.is_file, directory.rglob("*")):
        with open(path, "rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def measure_fault(
    cluster: Cluster, program: Path, name: str, rate: float, seconds: int
) -> None:
    origin = cluster.origins[0]
    load = start_load(
        cluster,
        program,
        f"--rate={rate:.0f}",
        f"--duration={3 + NORMAL_SECONDS + seconds}s",
    )
    time.sleep(3 + NORMAL_SECONDS)
    if name.endswith("disk"):
        evict_from_page_cache(Path(origin["data_directory"]) / "blobs")
    with contextlib.nullcontext() if name == "none" else FAULTS[name](cluster, origin):
        fault_time = time.time()
        load.wait()
        problems = [
            f"{problem['subject']} {problem['kind']}"
            for problem in get_cluster_status(cluster)["problems"]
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
    arguments = parser.parse_args()
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    cpus = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cpus[arguments.origins :])
    rate, edge_settings = (
        arguments.rate,
        ["relay.workers=4", "cache.memory_size=512MiB"],
    )
    for name in arguments.faults:
        with Cluster(arguments.origins, 2, ORIGIN_SETTINGS, edge_settings) as cluster:
            if name.endswith("disk"):
                install_slow_disk(cluster, cluster.origins[0])
            corpus = cluster.directory / "corpus"
            subprocess.run(
                [arguments.load_program, "corpus", corpus, *CORPUS_ARGUMENTS],
                check=True,
                capture_output=True,
            )
            cluster.run_command("publish", "--prefetch", corpus)
            pin_origins(cluster, cpus)
            if rate is None:
                start_load(
                    cluster, arguments.load_program, "--clients=500", "--duration=5s"
                ).wait()
                rate = (
                    arguments.load
                    * sum(entry["status"] == 200 for entry in read_history(cluster))
                    / 5
                )
                print(f"{rate:.0f} requests/s")
            measure_fault(
                cluster, arguments.load_program, name, rate, arguments.seconds
            )


if __name__ == "__main__":
    main()
