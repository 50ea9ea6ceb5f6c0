"""Merges the output directories of all machines into one scenario's results."""

import json
import subprocess
from collections import Counter
from pathlib import Path

from faults import read_faults
from latency import get_percentile, read_small_package_times
from monitor import MACHINE_INTERVAL_SECONDS, Sample
from phases import format_quantiles
from publish_stream import print_publish_stream
from samples import (
    SENT_BYTES,
    compute_increases,
    read_samples,
    sum_counters,
    sum_series,
)
from scenarios import SCENARIOS
from simulation import print_simulation
from stalls import print_interruptions, read_interruptions
from timeline import Timeline


def print_report(
    scenario: str, directory: Path, interval_seconds: int, warmup_seconds: int
) -> bool:
    """Returns whether the run counts: nothing wrong, stale or reused, and 99.9% complete."""
    verified_bytes: Counter[int] = Counter()
    for file in directory.rglob(f"{scenario}.*.report"):
        for second, totals in json.loads(file.read_text())["timeline"].items():
            verified_bytes[int(second)] += totals["verified_bytes"]
    if not verified_bytes:
        raise SystemExit(f"{directory} has no report of scenario {scenario}")
    start_time, end_time = min(verified_bytes), max(verified_bytes) + 2
    faults = read_faults(directory, start_time, end_time)
    is_valid = True
    interruptions = []
    for load in SCENARIOS[scenario]:
        print(f"== {load}", flush=True)
        files = [str(file) for file in directory.rglob(f"{scenario}.{load}.*.report")]
        is_valid &= (
            subprocess.run(["splitkey-load", "merge", *files], check=False).returncode
            == 0
        )
        own_interruptions = read_interruptions(
            list(directory.rglob(f"{scenario}.{load}.*.stalls")), faults
        )
        print_interruptions(own_interruptions)
        interruptions += own_interruptions
    package_times = read_small_package_times(
        list(directory.rglob(f"{scenario}.*.times"))
    )
    times = [milliseconds for _, milliseconds in package_times]
    quantiles = ", ".join(
        f"p{percent} {get_percentile(times, percent)} ms"
        for percent in (50, 90, 99, 99.9)
    )
    print(f"== {len(times)} packages under 1 MB: {quantiles}")
    origins = {
        file.stem: [
            sample
            for sample in read_samples(file, start_time, end_time)
            if "consensus_term" in sample
        ]
        for file in sorted(directory.rglob("*.samples"), key=lambda file: file.name)
    }
    timeline = Timeline(
        verified_bytes, list(origins.values()), package_times, interruptions, faults
    )
    timeline.print_table(start_time, end_time - 2, interval_seconds)
    print_request_rates(scenario, directory, start_time, end_time, interval_seconds)
    print_simulation(directory)
    is_valid &= print_publish_stream(directory, start_time, end_time)
    start_time += warmup_seconds
    byte_count = sum(
        count for second, count in verified_bytes.items() if second >= start_time
    )
    print_origin_costs(origins, start_time, end_time, byte_count)
    for role in ("edge", "client"):
        print_machine_costs(directory, role, start_time, end_time)
    kill_time = next((fault.time for fault in faults if fault.is_edge_kill()), None)
    return check_histories(scenario, directory, kill_time) and is_valid


def print_request_rates(
    scenario: str,
    directory: Path,
    start_time: int,
    end_time: int,
    interval_seconds: int,
) -> None:
    print("== responses, handshakes and failures per second; times of all packages")
    files = directory.rglob(f"{scenario}.*.report")
    reports = [json.loads(file.read_text()) for file in files]
    for start in range(start_time, end_time - 2, interval_seconds):
        totals: Counter[str] = Counter()
        histograms = []
        for report in reports:
            for second in map(str, range(start, start + interval_seconds)):
                totals.update(report["timeline"].get(second, {}))
                if histogram := report["package_time_timeline"].get(second):
                    histograms.append(histogram)
        rates = (
            f"{totals[name] / interval_seconds:8.0f}"
            for name in ("complete_responses", "handshakes", "failed_requests")
        )
        print(f"{start - start_time:6}", *rates, format_quantiles(histograms))


def print_counters(totals: Sample) -> None:
    for name, value in sorted(totals.items()):
        if value:
            print(f"{name}: {value:,.0f}")


def print_machine_costs(
    directory: Path, role: str, start_time: int, end_time: int
) -> None:
    histories = [
        read_samples(file, start_time - MACHINE_INTERVAL_SECONDS, end_time)
        for file in directory.rglob(f"*.{role}-machine")
    ]
    increases = [step for samples in histories for step in compute_increases(samples)]
    if not increases:
        return
    cores = max(step["cpu_seconds"] / step["time"] for step in increases)
    memory = max(
        sample.get("tcp_memory_bytes", 0) for samples in histories for sample in samples
    )
    print(
        f"== {len(histories)} {role} machines: peak {cores:.2f} cores, {memory / 2**20:.0f} MiB of TCP buffers"
    )
    print_counters(sum_counters(increases))


def print_origin_costs(
    origins: dict[str, list[Sample]],
    start_time: int,
    end_time: int,
    verified_bytes: int,
) -> None:
    print(f"== origins, from {start_time} for {end_time - start_time} s")
    all_increases = []
    for origin, all_samples in origins.items():
        samples = [sample for sample in all_samples if sample["time"] >= start_time]
        cores, megabits = [], []
        for increase in compute_increases(samples):
            all_increases.append(increase)
            cores.append(increase["cpu_seconds"] / increase["time"])
            megabits.append(sum_series(increase, SENT_BYTES) * 8e-6 / increase["time"])
        if cores:
            connections, links, memory = (
                max(sample.get(name, 0) for sample in samples)
                for name in (
                    "origin_open_connections",
                    "origin_open_links",
                    "resident_bytes",
                )
            )
            print(
                f"{origin}: mean {sum(cores) / len(cores):.3f} cores; peak {max(cores):.2f} cores, "
                f"{max(megabits):.0f} Mbit/s, {connections:.0f} connections, {links:.0f} links, {memory / 2**20:.0f} MiB"
            )
    totals = sum_counters(all_increases)
    print_counters(totals)
    sent_bytes = sum_series(totals, SENT_BYTES)
    if verified_bytes:
        share = sent_bytes / verified_bytes
        print(f"origin share: {share:.3%} of {verified_bytes / 1e9:.1f} GB")
    if totals["cpu_seconds"]:
        efficiency = verified_bytes / 1e9 / totals["cpu_seconds"]
        print(f"GB per origin CPU-second: {efficiency:.2f}")


def check_histories(scenario: str, directory: Path, kill_time: float | None) -> bool:
    print("== histories", flush=True)
    command = ["splitkey-checker", "merge"]
    command += map(str, directory.rglob(f"{scenario}.*.summary"))
    command += [f"--publishes={file}" for file in directory.rglob("publishes.jsonl")]
    command += [f"--kill-time={kill_time}"] if kill_time else []
    return subprocess.run(command, check=False).returncode == 0
