"""Downloads through simulated edges (`splitkey-load tag-load`), which load only the origins."""

import subprocess
from collections import defaultdict
from pathlib import Path

from inventory import SIMULATED_EDGES_PER_MACHINE, Inventory

INTERVAL_SECONDS = 10
FIRST_LABEL = "tags verified"


def run_simulation(
    inventory: Inventory,
    host: str,
    download_count: int,
    duration_seconds: int,
    credentials: Path,
    output_directory: Path,
    load_options: list[str],
) -> None:
    """Runs the share of `download_count` that falls to `host`, evenly on all origins."""
    options = [
        f"--edge-config={credentials}/{edge.name}/edge.toml"
        for edge in inventory.simulated_edges
        if edge.machine.host == host
    ]
    options += [
        f"--cacert={credentials}/site.pem",
        f"--clients={download_count // len(inventory.get_machines('simulator'))}",
        f"--links={SIMULATED_EDGES_PER_MACHINE * len(inventory.origins)}",
        "--warmup=0s",
        f"--duration={INTERVAL_SECONDS}s",
        f"--intervals={duration_seconds // INTERVAL_SECONDS}",
    ]
    with (output_directory / f"{host}.simulation").open("w") as file:
        command = ["splitkey-load", "tag-load", *options, *load_options]
        subprocess.run(command, stdout=file, check=True)


def print_simulation(directory: Path) -> None:
    """Prints one row for each figure, and one column for each interval."""
    figures: dict[str, dict[int, list[float]]] = defaultdict(lambda: defaultdict(list))
    for file in directory.rglob("*.simulation"):
        interval_index = -1
        for line in file.read_text().splitlines():
            label, value = line.split(": ")
            interval_index += label == FIRST_LABEL
            figures[label][interval_index].append(float(value))
    if figures:
        print(f"== simulated edges, every {INTERVAL_SECONDS} s")
    for label, intervals in figures.items():
        values = [combine_values(label, values) for values in intervals.values()]
        print(f"{label}: {' '.join(f'{value:.6g}' for value in values)}")


def combine_values(label: str, values: list[float]) -> float:
    if label.startswith("longest"):
        return max(values)
    return round(sum(values) / (len(values) if "%" in label else 1), 3)
