"""When downloads were interrupted and resumed, and what their long stalls had in common."""

import json
from collections import Counter
from pathlib import Path

LONG_STALL_SECONDS = 5
INTERVAL_SECONDS = 10


def write_interruptions(history: Path, output: Path) -> None:
    """Counts by time the requests that ended or resumed a download, and lists the long stalls."""
    counts: Counter[str] = Counter()
    stalls = []
    for entry in map(json.loads, history.read_text().splitlines()):
        if entry["outcome"] == "failed" and entry["body_time"]:
            counts[f"{entry['end_time'] // 10**6} interrupted"] += 1
        if entry["attempt"] and entry["body_time"]:
            counts[f"{entry['body_time'] // 10**6} resumed"] += 1
        start, end = entry.get("stall", (0, 0))
        if end - start > LONG_STALL_SECONDS * 10**6:
            phase = "in the body"
            if end <= (entry["body_time"] or end) + 1000:
                phase = (
                    "before the head"
                    if end <= entry["head_time"] + 1000
                    else "after the head"
                )
            stall = {
                "start": start / 1e6,
                "seconds": (end - start) / 1e6,
                "edge": entry["address"],
                "phase": f"{phase} of attempt {entry['attempt']}",
                "attempt_seconds": (end - entry["start_time"]) / 1e6,
            }
            stalls.append(stall)
    output.write_text(json.dumps({"counts": counts, "stalls": stalls}))


def print_interruptions(files: list[Path], start_time: int) -> None:
    intervals: dict[int, Counter[str]] = {}

    def get_interval(time: float) -> Counter[str]:
        offset = int(time - start_time) // INTERVAL_SECONDS * INTERVAL_SECONDS
        return intervals.setdefault(offset, Counter())

    stalls = []
    for file in files:
        content = json.loads(file.read_text())
        stalls += content["stalls"]
        for key, count in content["counts"].items():
            second, event = key.split()
            get_interval(int(second))[event] += count
    for stall in stalls:
        get_interval(stall["start"])[f"stalled {stall['phase']}"] += 1
    longest = max((stall["seconds"] for stall in stalls), default=0)
    edge_count = len({stall["edge"] for stall in stalls})
    print(
        f"== {len(stalls)} stalls over {LONG_STALL_SECONDS} s at {edge_count} edges; longest {longest:.1f} s"
    )
    for offset, events in sorted(intervals.items()):
        print(
            f"{offset} s: "
            + ", ".join(f"{count} {event}" for event, count in sorted(events.items()))
        )
