"""A table of a run, with one row per interval."""

from collections import Counter
from dataclasses import dataclass
from statistics import fmean

from faults import Fault
from latency import get_percentile
from monitor import Sample
from samples import SENT_BYTES, compute_increases, sum_counters, sum_series
from stalls import Interruption

DEMAND = "origin_demand_cores"
TAGGED_BYTES = "origin_tagged_bytes_total"
HEADING = "second   GB/s  cores  GB/CPU-s  tagged/delivered   share  demand max/mean  package p99 ms"


def divide_or_zero(dividend: float, divisor: float) -> float:
    return dividend / divisor if divisor else 0


@dataclass(frozen=True)
class Timeline:
    verified_bytes: Counter[int]
    origin_samples: list[list[Sample]]
    package_times: list[tuple[int, int]]
    interruptions: list[Interruption]
    faults: list[Fault]

    def print_table(
        self, start_time: int, end_time: int, interval_seconds: int
    ) -> None:
        print(f"== timeline from {start_time}\n{HEADING}")
        for start in range(start_time, end_time, interval_seconds):
            row = self.format_row(start, min(end_time, start + interval_seconds))
            print(f"{start - start_time:6} {row}")

    def format_row(self, start: int, end: int) -> str:
        byte_count = sum(self.verified_bytes[second] for second in range(start, end))
        # The monitor samples just after each whole second.
        origins = [
            [sample for sample in samples if start <= sample["time"] < end + 1]
            for samples in self.origin_samples
        ]
        totals = sum_counters(
            [step for samples in origins for step in compute_increases(samples)]
        )
        demands = [
            fmean(sum_series(sample, DEMAND) for sample in samples)
            for samples in origins
            if samples
        ] or [0]
        times = [time for second, time in self.package_times if start <= second < end]
        events = Counter(
            f"{fault.action} {fault.role}"
            for fault in self.faults
            if start <= fault.time < end
        )
        events.update(
            item.kind for item in self.interruptions if start <= item.end_time < end
        )
        return (
            f"{byte_count / 1e9 / (end - start):6.1f} {totals['cpu_seconds'] / (end - start):6.1f} "
            f"{divide_or_zero(byte_count / 1e9, totals['cpu_seconds']):9.2f} "
            f"{divide_or_zero(sum_series(totals, TAGGED_BYTES), byte_count):17.2f} "
            f"{divide_or_zero(sum_series(totals, SENT_BYTES), byte_count):7.2%} "
            f"{divide_or_zero(max(demands), fmean(demands)):16.2f} {get_percentile(times, 99):15}  "
            + ", ".join(f"{count} {name}" for name, count in events.items())
        )
