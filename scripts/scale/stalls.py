"""The requests that were cut, refused or stalled."""

import json
from collections import Counter
from dataclasses import dataclass, replace
from pathlib import Path

from faults import Fault

LONG_STALL_SECONDS = 2
ESTABLISHED_SECONDS = 10
CLOCK_TOLERANCE_SECONDS = 0.1


@dataclass(frozen=True)
class Interruption:
    kind: str
    end_time: float
    # The length of a stall; otherwise the age of the request.
    seconds: float
    https_port: int
    cause: str


def write_interruptions(history: Path, output: Path) -> None:
    """A response that fails after its head is `cut`, even if the client then resumes it."""
    rows = []
    for entry in map(json.loads, history.read_text().splitlines()):
        intervals = []
        request = (entry["start_time"], entry["end_time"])
        if entry["outcome"] == "refused":
            intervals.append(("refused", request, f"status {entry['status']}"))
        if entry["outcome"] == "failed":
            kind = "cut" if entry["head_time"] else "unanswered"
            intervals.append((kind, request, entry["error"][:60]))
        start, end = entry.get("stall", (0, 0))
        # The wait of a download that was never admitted is counted as its refusals.
        if entry["status"] in (200, 206) and end - start > LONG_STALL_SECONDS * 10**6:
            phase = "in the body"
            if end <= (entry["head_time"] or end) + 1000:
                phase = "before the head"
            elif end <= (entry["body_time"] or end) + 1000:
                phase = "after the head"
            intervals.append(
                (
                    "stalled",
                    (start, end),
                    phase + (" of a retry" if entry["attempt"] else ""),
                )
            )
        port = int(entry["address"].rpartition(":")[2])
        rows += [
            (kind, round(end / 1e6, 2), round((end - start) / 1e6, 2), port, cause)
            for kind, (start, end), cause in intervals
        ]
    output.write_text(json.dumps(rows, separators=(",", ":")))


def read_interruptions(files: list[Path], faults: list[Fault]) -> list[Interruption]:
    """Gives the failures at an edge that had been killed the kind `edge dead`."""
    kill_times = {
        fault.https_port: fault.time for fault in faults if fault.is_edge_kill()
    }
    interruptions = [
        Interruption(*row) for file in files for row in json.loads(file.read_text())
    ]
    return [
        replace(item, kind="edge dead")
        if item.kind in ("cut", "unanswered")
        and item.end_time + CLOCK_TOLERANCE_SECONDS
        > kill_times.get(item.https_port, float("inf"))
        else item
        for item in interruptions
    ]


def print_interruptions(interruptions: list[Interruption]) -> None:
    ages = [item.seconds for item in interruptions if item.kind == "cut"]
    established_count = sum(age >= ESTABLISHED_SECONDS for age in ages)
    print(
        f"cut at a live edge: {len(ages)}, of which {established_count} had run for {ESTABLISHED_SECONDS} s"
    )
    stalls = [item for item in interruptions if item.kind == "stalled"]
    print(
        f"stalls over {LONG_STALL_SECONDS} s: {len(stalls)} at {len({item.https_port for item in stalls})} edges; "
        f"over 5 s: {sum(item.seconds > 5 for item in stalls)}"
    )
    for (kind, cause), count in Counter(
        (item.kind, item.cause) for item in interruptions
    ).most_common(12):
        print(f"    {count} {kind}: {cause}")
