"""Prints results as a Markdown table of medians, ranges and floors."""

import json
import math
import statistics
from pathlib import Path
from typing import Any

from .jobs import JOBS
from .topology import EDGE_MACHINES, LAYOUTS, get_round_trip

Result = dict[str, Any]


def compute_floor(result: Result) -> float:
    """Returns the seconds that round trips and transfer alone take, without slow start."""
    job = JOBS[result["job"]]
    client_round_trip = get_round_trip("client", EDGE_MACHINES[0])
    origin_round_trip = get_round_trip(
        EDGE_MACHINES[0], LAYOUTS[result["layout"]].nginx_origin_machine
    )
    round_trip = client_round_trip + origin_round_trip
    handshake_time = client_round_trip + (1 if job.is_digest else 2) * round_trip
    transfer_time = result["bytes"] * 8e-6 / result["megabits_per_second"]
    is_pushed = result["bytes"] / result["file_count"] <= 1 << 20
    needs_fill = result["state"] == "cold" and not is_pushed
    request_time = round_trip + (origin_round_trip if needs_fill else 0)
    request_time += client_round_trip if job.is_digest else 0
    batch_count = math.ceil(result["file_count"] * job.requests_per_file / job.depth)
    if job.depth == 1:
        return handshake_time + batch_count * request_time + transfer_time
    return handshake_time + max(
        batch_count * request_time, request_time + transfer_time
    )


def format_cell(results: list[Result], reference_seconds: list[float]) -> str:
    if not results:
        return ""
    seconds = [result["seconds"] for result in results]
    median = statistics.median(seconds)
    cell = f"{median:.3g} ({min(seconds):.3g}-{max(seconds):.3g})"
    if "origin_bytes" in results[0]:
        if reference_seconds:
            cell += f", {median / statistics.median(reference_seconds):.2f}x"
        origin_share, fill_share = (
            statistics.median(result[key] / result["bytes"] for result in results)
            for key in ["origin_bytes", "fill_bytes"]
        )
        cell += f", origins {origin_share:.1%}, fills {fill_share:.0%}"
    return cell


def print_report(paths: list[Path]) -> None:
    rows: dict[tuple[str, str, str], dict[str, list[Result]]] = {}
    systems: dict[str, None] = {}
    for path in paths:
        for result in map(json.loads, path.read_text().splitlines()):
            row = rows.setdefault(
                (result["layout"], result["job"], result["state"]), {}
            )
            row.setdefault(result["system"], []).append(result)
            systems[result["system"]] = None
    print(
        "Seconds: median (range), the ratio to nginx-edge, and the bytes that origins sent and "
        "that all edges filled per byte downloaded.\n"
    )
    print(f"| Job | Floor | {' | '.join(systems)} |\n|{'---|' * (len(systems) + 2)}")
    for key, row in rows.items():
        reference_seconds = [result["seconds"] for result in row.get("nginx-edge", [])]
        cells = [format_cell(row.get(name, []), reference_seconds) for name in systems]
        floor = compute_floor(next(iter(row.values()))[0])
        print(f"| {', '.join(key)} | {floor:.3g} | {' | '.join(cells)} |")
