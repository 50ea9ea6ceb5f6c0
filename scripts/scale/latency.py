"""Download times of small packages, from the load generator's histories."""

import json
from pathlib import Path

SMALL_PACKAGE_SIZE = 1_000_000


def write_small_package_times(history: Path, output: Path) -> None:
    """Writes each download's Unix second, and its milliseconds over all its requests."""
    downloads: dict[int, list[dict[str, int]]] = {}
    for line in history.read_text().splitlines():
        entry = json.loads(line)
        if entry["path"].endswith(".deb"):
            downloads.setdefault(entry["download_id"], []).append(entry)
    rows = [
        (
            entries[0]["start_time"] // 10**6,
            (entries[-1]["end_time"] - entries[0]["start_time"]) // 1000,
        )
        for entries in downloads.values()
        if max(entry["content_length"] or 0 for entry in entries) < SMALL_PACKAGE_SIZE
    ]
    output.write_text(json.dumps(rows, separators=(",", ":")))


def read_small_package_times(files: list[Path]) -> list[tuple[int, int]]:
    return [row for file in files for row in json.loads(file.read_text())]


def get_percentile(values: list[int], percent: float) -> int:
    return sorted(values)[int(len(values) * percent / 100)] if values else 0
