"""Records when each machine started and finished a phase, and prints where its time went."""

import contextlib
import json
import time
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

from publish_stream import print_publish_stream
from samples import compute_increases, read_samples, sum_counters

# Clocks of different machines may differ by this much.
CLOCK_TOLERANCE_MICROSECONDS = 100_000
LAST_MACHINE_COUNT = 3
MIN_PRINTED_CORES = 0.001

Usage = dict[str, float]


@dataclass(frozen=True)
class Span:
    phase: str
    host: str
    start_time: float
    end_time: float


@contextlib.contextmanager
def record_span(phase: str, host: str, output_directory: Path) -> Iterator[None]:
    start_time = time.time()
    try:
        yield
    finally:
        span = Span(phase, host, start_time, time.time())
        with (output_directory / "spans.jsonl").open("a") as file:
            print(json.dumps(asdict(span)), file=file)


def read_json_lines(files: Iterable[Path]) -> list[Any]:
    return [
        json.loads(line) for file in files for line in file.read_text().splitlines()
    ]


def sum_usage(samples: list[Usage], start_time: float, end_time: float) -> Usage:
    """A sample covers the second before its time."""
    totals: Usage = defaultdict(float)
    for sample in samples:
        overlap = min(end_time, sample["time"]) - max(start_time, sample["time"] - 1)
        if overlap > 0:
            for name, value in sample.items():
                totals[name] += value * overlap
    return totals


def format_group(usage: Usage, group: str, divisor: float, minimum: float) -> str:
    values = {
        name.removeprefix(group): value / divisor
        for name, value in usage.items()
        if name.startswith(group) and value / divisor >= minimum
    }
    names = sorted(values, key=lambda name: -values[name])
    return ", ".join(f"{name} {values[name]:.4g}" for name in names)


def print_usage(title: str, usages: list[Usage], duration: float) -> None:
    """Prints the mean of `usages`, each second."""
    totals: Counter[str] = Counter()
    for usage in usages:
        totals.update(usage)
    mean = {name: value / len(usages) / duration for name, value in totals.items()}
    print(f"-- {title}")
    for group, unit, divisor, minimum in [
        ("cpu.", "cores", 1, MIN_PRINTED_CORES),
        ("user.", "cores", 1, MIN_PRINTED_CORES),
        ("system.", "cores", 1, MIN_PRINTED_CORES),
        ("running.", "cores", 1, MIN_PRINTED_CORES),
        ("runnable.", "threads", 1, MIN_PRINTED_CORES),
        ("switches.", "per second", 1, 10),
        ("pressure.", "of the time", 1, 0.01),
        ("sent.", "MB/s", 1e6, 0.01),
        ("received.", "MB/s", 1e6, 0.01),
        ("disk.", "MB/s", 1e6, 0.01),
    ]:
        if values := format_group(mean, group, divisor, minimum):
            print(f"   {group[:-1]} ({unit}): {values}")


def format_quantiles(histograms: Iterable[dict[str, dict[str, int]]]) -> str:
    counts: Counter[int] = Counter()
    for histogram in histograms:
        counts.update({int(key): count for key, count in histogram["counts"].items()})
    quantiles, cumulative_count, total = {}, 0, counts.total()
    for microseconds in sorted(counts):
        cumulative_count += counts[microseconds]
        for percent in (50, 90, 99, 99.9, 100):
            if cumulative_count >= total * percent / 100 and percent not in quantiles:
                quantiles[percent] = f"p{percent} {microseconds / 1e3:.0f}"
    return f"{', '.join(quantiles.values())} ms of {total}"


def count_stale_versions(reports: list[Any], publishes: list[Any]) -> int:
    """Counts each client's versions that it received after a later one was confirmed."""
    return sum(
        any(
            publish["version"] > int(version)
            and publish["confirmation_time"] + CLOCK_TOLERANCE_MICROSECONDS < last_time
            for publish in publishes
        )
        for report in reports
        for version, last_time in report["last_request_times"].items()
    )


def print_sessions(reports: list[Any], publishes: list[Any], start_time: float) -> None:
    totals = {
        name: sum(report[name] for report in reports)
        for name, value in reports[0].items()
        if isinstance(value, int)
    }
    print(f"-- {totals}; stale versions {count_stale_versions(reports, publishes)}")
    for name in ("session_time", "handshake_time", "first_byte_time"):
        print(f"   {name}: {format_quantiles(report[name] for report in reports)}")
    timeline = defaultdict(list)
    errors: Counter[str] = Counter()
    for report in reports:
        errors.update(report["errors"])
        for second, histogram in report["session_time_timeline"].items():
            timeline[max(0, int(second) - int(start_time)) // 5 * 5].append(histogram)
    for second in sorted(timeline):
        print(f"   from {second} s: {format_quantiles(timeline[second])}")
    for error, count in errors.most_common(5):
        print(f"   {count} times: {error}")


def print_counters(files: list[Path], start_time: float, end_time: float) -> None:
    increases = [
        increase
        for file in files
        for increase in compute_increases(
            [
                sample
                for sample in read_samples(file, int(start_time) - 5, int(end_time) + 6)
                if "consensus_term" in sample or file.suffix != ".samples"
            ]
        )
    ]
    totals = sorted(sum_counters(increases).items())
    print("   " + ", ".join(f"{name} {value:.4g}" for name, value in totals if value))


def print_efficiency(usages: list[Usage], byte_count: int) -> None:
    """Only the figure of the program that served the phase has a meaning."""
    for program in ("origin", "nginx"):
        seconds = sum(
            usage[f"user.{program}"] + usage[f"system.{program}"] for usage in usages
        )
        if seconds and byte_count:
            efficiency = byte_count / 1e9 / seconds
            print(f"   {program}: {seconds:.1f} CPU-s, {efficiency:.3f} GB per CPU-s")


def print_phases(directory: Path, selected_phases: list[str]) -> None:
    spans_by_phase = defaultdict(list)
    for fields in read_json_lines(directory.rglob("spans.jsonl")):
        spans_by_phase[fields["phase"]].append(Span(**fields))
    publishes = read_json_lines(directory.rglob("publishes.jsonl"))
    samples_by_role: dict[str, dict[str, list[Usage]]] = defaultdict(dict)
    for file in directory.rglob("*-usage"):
        role = file.suffix.removeprefix(".").removesuffix("-usage")
        samples_by_role[role][file.stem] = read_json_lines([file])
    for phase, spans in sorted(
        spans_by_phase.items(), key=lambda item: item[1][0].start_time
    ):
        if selected_phases and phase not in selected_phases:
            continue
        spans.sort(key=lambda span: span.end_time)
        start_time = min(span.start_time for span in spans)
        median_time, p90_time, end_time = (
            spans[(len(spans) * percent - 1) // 100].end_time
            for percent in (50, 90, 100)
        )
        print(
            f"\n== {phase}, from {start_time:.0f}: of {len(spans)} machines, half finished after"
            f" {median_time - start_time:.1f} s, 90% after {p90_time - start_time:.1f} s"
            f" and the last after {end_time - start_time:.1f} s"
        )
        files = directory.rglob(f"{phase}.*.sessions")
        if reports := read_json_lines(files):
            own_publishes = [
                publish
                for publish in publishes
                if start_time <= publish["start_time"] / 1e6 <= end_time
            ]
            print_sessions(reports, own_publishes, start_time)
        print_publish_stream(directory, start_time, end_time)
        duration = max(p90_time - start_time, 1)
        for role, machines in sorted(samples_by_role.items()):
            usages = {
                host: sum_usage(samples, start_time, start_time + duration)
                for host, samples in sorted(machines.items())
            }
            title = f"mean of {len(usages)} {role} machines, until 90%"
            print_usage(title, list(usages.values()), duration)
            if role == "origin":
                for host, usage in usages.items():
                    seconds = usage["user.origin"] + usage["system.origin"]
                    print(f"   {host}: origins used {seconds:.2f} CPU-seconds")
                byte_count = sum(report["verified_bytes"] for report in reports)
                print_efficiency(list(usages.values()), byte_count)
        print("-- counters of all origins, then of all edge machines")
        for pattern in ("*.samples", "*.edge-machine"):
            print_counters(list(directory.rglob(pattern)), start_time, end_time)
        for span in spans[-LAST_MACHINE_COUNT:]:
            if len(spans) > 1 and (samples := samples_by_role["edge"].get(span.host)):
                duration = max(span.end_time - start_time, 1)
                usage = sum_usage(samples, start_time, span.end_time)
                print_usage(f"late: {span.host}, {duration:.1f} s", [usage], duration)
