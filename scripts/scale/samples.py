"""Reads what the monitor wrote."""

import json
from collections import defaultdict
from itertools import pairwise
from pathlib import Path

from monitor import Sample

SENT_BYTES = "origin_sent_bytes_total"


def read_samples(file: Path, start_time: int, end_time: int) -> list[Sample]:
    samples = map(json.loads, file.read_text().splitlines())
    return [sample for sample in samples if start_time <= sample["time"] <= end_time]


def compute_increases(samples: list[Sample]) -> list[Sample]:
    """Samples omit zeros, so every increase gets a `cpu_seconds`."""
    return [
        {"cpu_seconds": 0.0}
        | {name: max(0, value - earlier.get(name, 0)) for name, value in later.items()}
        for earlier, later in pairwise(samples)
        # Two monitors can share a file, and a clock can step back.
        if later["time"] > earlier["time"]
    ]


def sum_counters(increases: list[Sample]) -> Sample:
    totals: Sample = defaultdict(float)
    for increase in increases:
        for name, value in increase.items():
            if "_total" in name or name == "cpu_seconds":
                totals[name] += value
    return totals


def sum_series(sample: Sample, metric: str) -> float:
    return sum(
        value for name, value in sample.items() if name.partition("{")[0] == metric
    )
