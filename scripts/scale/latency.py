"""Download times of small packages, from the load generator's histories."""

import json
from pathlib import Path

SMALL_PACKAGE_SIZE = 1_000_000


def write_small_package_times(history: Path, output: Path) -> None:
    """A download's time runs from its first request to the end of its last."""
    downloads: dict[int, list[dict[str, int]]] = {}
    for line in history.read_text().splitlines():
        entry = json.loads(line)
        if entry["path"].endswith(".deb"):
            downloads.setdefault(entry["download_id"], []).append(entry)
    milliseconds = [
        (entries[-1]["end_time"] - entries[0]["start_time"]) // 1000
        for entries in downloads.values()
        if max(entry["content_length"] or 0 for entry in entries) < SMALL_PACKAGE_SIZE
    ]
    output.write_text(json.dumps(milliseconds))


def print_small_package_times(files: list[Path]) -> None:
    times = sorted(time for file in files for time in json.loads(file.read_text()))
    if times:
        quantiles = ", ".join(
            f"p{percent} {times[int(len(times) * percent / 100)]} ms"
            for percent in (50, 90, 99, 99.9)
        )
        print(f"== {len(times)} packages under 1 MB: {quantiles}")
